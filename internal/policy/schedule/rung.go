package schedule

// Rung says how much of a sleeping guest is still in RAM. Each rung holds less than the one before it, and wakes more slowly.
type Rung uint8

// The rungs.
const (
	// Frozen keeps everything in RAM.
	Frozen Rung = iota
	// Compressed keeps the sandbox, the mount with its cache, and a compressed image of the memory in RAM.
	Compressed
	// Parked keeps the sandbox and the mount in RAM. The image of the memory is in a file on the node's disk.
	Parked
	// Closed is below the last rung that a guest can be on: the actor has no sandbox, and wakes from its packs.
	Closed
)

func (r Rung) String() string { return [...]string{"frozen", "compressed", "parked", "closed"}[r] }

// Move is a change of rung. It is made in the background, and needs no worker.
type Move uint8

// The moves.
const (
	NoMove   Move = iota
	Compress      // Compress lowers the guest to Compressed, once it is saved.
	Park          // Park lowers the guest to Parked, once it is saved.
	Fill          // Fill brings all that the guest is likely to need into RAM, and starts a frozen instance if there is none.
	Unload        // Unload is Park without an image, for when the disk has no room. The guest's pages come back from its packs.
)

// Lowers reports whether the move goes down the ladder.
func (m Move) Lowers() bool { return m == Compress || m == Park || m == Unload }

// Target returns the rung on which the move ends.
func (m Move) Target() Rung {
	switch m {
	case Compress:
		return Compressed
	case Park, Unload:
		return Parked
	}
	return Frozen
}

// Reason is why an actor should be wholly in RAM. A higher one is stronger.
type Reason uint8

// The reasons.
const (
	NoReason Reason = iota
	// Doubted is a hint for an actor whose latest hints were not followed by requests. It gets only RAM that is free.
	Doubted
	// Costly is for an actor that keeps coming back, and waits for pages from its packs or its image when it does.
	// Other guests may be lowered to make room for it, but none is closed.
	Costly
	// Expected is for an actor whose requests have a rhythm, and whose next one is due. It gets room as Costly does.
	Expected
	// Hinted is for an actor whose client has said that a request is coming. It gets room as a wake does, but after the wakes.
	Hinted
)

func (r Reason) String() string {
	return [...]string{"none", "doubted", "costly", "expected", "hinted"}[r]
}

// Ladder is the part of an actor's State that says where it is on the ladder, and what each rung would mean for it.
// An actor that reports the zero value is never lowered or filled, and leaves RAM only by being closed.
type Ladder struct {
	Rung   Rung
	Moving Move // Moving is the move that is in progress.
	// Imaged is set if much of the guest's memory is still in its image. That can be so on any rung, since a wake loads only what it touches.
	Imaged bool
	// Footprint is the RAM that the actor would hold on each rung. For Frozen, that is after a fill.
	Footprint [Closed]int64
	// Cost is what a wake from each rung would add to its next request.
	Cost WakeCosts
	// Disk is the bytes that its image holds on the node's disk, and Image the bytes that a new image would take.
	Disk, Image int64

	// Whole is set if its guest has all of its memory, on whatever rung, or is worth a fill to get that.
	Whole bool
	// Transient is set if it would be closed before its next request even on the lowest rung, to judge by its last sleep.
	Transient bool

	// Reason is why the actor should be wholly in RAM, if it should.
	Reason Reason
	// Filled is set if a fill would bring nothing more.
	Filled bool
}
