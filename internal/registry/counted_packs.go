package registry

import (
	"maps"
	"math"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Templates, snapshots and cached steps share packs, and any of them may be deleted first. So each lists the packs that it keeps,
// and a tenant's usage counts each pack once.

// countedAmong returns those packs of owner's checkpoint that count for a template which keeps it. The checkpoint began as from's.
// All count but for those that come from a ready-made template, or from an owner's copy of a shared one.
func countedAmong(named actor.PackSizes, owner actor.UID, from actor.Template) (actor.PackSizes, error) {
	inherited := actor.PackSizes{}
	if err := addCounted(inherited, from); err != nil {
		return nil, err
	}
	countsAll := len(from.Counted) == 0 && from.Stored > 0
	counted := actor.PackSizes{}
	for id, size := range named {
		_, listed := inherited[id]
		if id.Owner == owner || id.Fence != actor.TemplateFence || !from.Ready && (listed || countsAll) {
			counted[id] = size
		}
	}
	return counted, nil
}

// inheritedAmong returns the bytes that count for a fork which keeps owner's checkpoint. It leaves out what from itself counts for.
func inheritedAmong(named actor.PackSizes, owner actor.UID, from actor.Template) (int64, error) {
	counted, err := countedAmong(named, owner, from)
	if err != nil {
		return 0, err
	}
	if len(from.Counted) == 0 && !from.Copy { // Only an import's template leaves its bytes to its actors.
		maps.DeleteFunc(counted, func(p actor.PackID, _ int64) bool { return p.Fence == actor.TemplateFence })
	}
	err = eachCounted(from, func(p actor.PackID, _ int64) { delete(counted, p) })
	return counted.Total(), err
}

func encodeCounted(counted actor.PackSizes) []byte {
	if len(counted) == 0 {
		return nil
	}
	runs := runsOf(counted.IDs())
	e := newEncoder()
	e.Len(len(runs))
	var p actor.PackID
	for _, run := range runs {
		e.pack(p.Owner, run.first)
		e.Len(run.length)
		p = run.first
		for range run.length {
			e.Uint(uint64(counted[p]))
			p.N++
		}
	}
	return e.Writer
}

// addCounted adds the packs that t lists to a set.
func addCounted(to actor.PackSizes, t actor.Template) error {
	return eachCounted(t, func(p actor.PackID, size int64) { to[p] = size })
}

// namesColdPack reports whether t's checkpoint has a pack in the cold tier. Only an actor's packs go there, and those all count.
func namesColdPack(t actor.Template) bool {
	found := t.Root.Pack.IsCold()
	_ = eachCounted(t, func(p actor.PackID, _ int64) { found = found || p.IsCold() }) // A wrong answer only makes a wake hold a worker.
	return found
}

// eachCounted calls visit for each pack that t lists.
func eachCounted(t actor.Template, visit func(p actor.PackID, size int64)) error {
	if len(t.Counted) == 0 {
		return nil
	}
	row := &mvccpb.KeyValue{Key: []byte(schema.TemplatePrefix + t.Name), Value: t.Counted}
	d := newDecoder(row)
	var p actor.PackID
	for range d.Len() {
		p = d.pack(p.Owner)
		for range d.Len() {
			visit(p, int64(d.Uint(math.MaxInt64)))
			p.N++
		}
	}
	return d.finish(row)
}

// templateBytes adds up what one tenant's templates store.
type templateBytes struct {
	listed actor.PackSizes
	// unlisted has the bytes of the templates that list no packs.
	unlisted int64
	// builders has the bytes that each of its builds' actors counts for already.
	builders map[actor.UID]int64
}

func (b *templateBytes) add(t actor.Template) error {
	if len(t.Counted) == 0 && !t.Copy { // A copy is free, or else is an imported actor's, whose own usage has its bytes.
		b.unlisted += t.Stored
	}
	return addCounted(b.listed, t)
}

// total leaves out what a build's actor shares with its steps. A record lists no packs, so that is taken to be as much as it can be.
func (b *templateBytes) total() int64 {
	byOwner := map[actor.UID]int64{}
	for id, size := range b.listed {
		byOwner[id.Owner] += size
	}
	sum := b.unlisted
	for owner, size := range byOwner {
		sum += max(0, size-b.builders[owner])
	}
	return sum
}
