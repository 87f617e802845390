package actor

import "time"

// FirstColdPack is the number of the first pack that a move writes to the cold tier. No incarnation writes so many packs,
// so a pack's name says where it is, in a manifest, a pin or a note of garbage alike.
const FirstColdPack = 1 << 31

// IsCold reports whether the pack belongs in the cold tier.
func (p PackID) IsCold() bool { return p.N >= FirstColdPack }

// ColdPlace says where a cluster's cold tier is. It is zero until a node is given a bucket.
type ColdPlace struct {
	// Folder is a random name below the bucket's prefix, so that no two clusters share their packs.
	Folder string
	// URL names the bucket and the prefix. It is empty until the folder has been made there.
	URL string
	// FirstFence is the lowest fence that a pack in the folder can have. A cold pack with a lower one came from a backup.
	FirstFence Fence `json:",omitempty"`
}

// Takes reports whether a pack belongs in the folder, and not in the store.
func (c ColdPlace) Takes(p PackID) bool { return p.IsCold() && p.Fence >= c.FirstFence }

// ColdBeat is a cluster's latest sign of life in the cold tier's bucket. storage/cold/beat.go says what it is for.
type ColdBeat struct {
	// Number counts the beats, and Nonce is random.
	Number, Nonce uint64
	// Served is the time that the beats have counted. No wall clock has a part in it.
	Served time.Duration
}

// Cooled says what has been done for an actor that has slept for long. See docs/cold-tier.md.
type Cooled struct {
	// Checkpoint is the head that Moves and Stage describe. They say nothing of any later head.
	// If it is the head's number, and Stage is Uncooled, the head has been tidied or needs no tidying.
	Checkpoint Epoch
	// Moves counts how often that checkpoint has been written anew. Each time has raised the fence by one.
	Moves uint64
	Stage CoolingStage
	// NeedsTier is set if the checkpoint that the actor would wake from names a cold pack, whoever owns that.
	NeedsTier bool
}

// CoolingStage says how far a checkpoint has come. The values are stored.
type CoolingStage uint64

// These are the stages, in order.
const (
	Uncooled  CoolingStage = iota // Uncooled is also the stage of a checkpoint that a fork or a snapshot holds back.
	Compacted                     // Compacted means that the actor's own packs hold hardly a dead page.
	InBucket                      // InBucket means that they are all in the cold tier.
)

// Cooling returns r.Cooled, as far as it describes the present head.
func (r Record) Cooling() Cooled {
	if r.Cooled.Checkpoint == r.Head.Epoch {
		return r.Cooled
	}
	return Cooled{Checkpoint: r.Head.Epoch, NeedsTier: r.Cooled.NeedsTier}
}

// NeedsColdTier reports whether a wake of the actor reads from the cold tier.
func (r Record) NeedsColdTier() bool { return r.Cooled.NeedsTier || r.Head.Root.Pack.IsCold() }
