package checkpoint

import (
	"context"
	"slices"
	"sync"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pageset"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

// The guest's latest output is a ring of pages in the kernel's space, beyond any state. The page after
// the newest is not stored, so the manifest shows where to go on. A wake reads none of it.
const (
	outputFirst = maxKernel / pageSize
	outputPages = guestlog.Max/pageSize + 4
	outputGroup = outputFirst / pageset.Group
)

// AddOutput has the next cut keep more of the guest's output. It does no I/O.
func (im *Image) AddOutput(chunks []guestlog.Chunk) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.top.output = lastOutput(im.top.output, chunks)
}

func lastOutput(older, newer []guestlog.Chunk) []guestlog.Chunk {
	return guestlog.Last(guestlog.Max, slices.Concat(older, newer))
}

// Output returns, in no order, what an actor's checkpoint has of its output. It leaves the caches alone.
func Output(ctx context.Context, st store.Store, key *Key, owner actor.UID, root actor.Root) (chunks []guestlog.Chunk, err error) {
	if root.IsZero() || root.Pack.Owner != owner { // a fork has none of its source's
		return nil, nil
	}
	s, err := uncached(ctx, st, key, root)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	err = s.readPages(ctx, index.Kernel, s.outputRing(), forCopy, func(batch []page) error {
		mu.Lock()
		defer mu.Unlock()
		for _, p := range batch {
			some, _ := guestlog.Parse(slices.Clone(p.data))
			chunks = append(chunks, some...)
		}
		return nil
	})
	return chunks, err
}

// outputRing returns the pages of it that are stored.
func (s *snapshot) outputRing() []uint32 { return storedPages(s.index.From(index.Kernel, outputGroup)) }

func nextInRing(n uint32) uint32 { return outputFirst + (n-outputFirst+1)%outputPages }

func (s *save) outputPages(own *blobs) {
	ring := s.parent.outputRing()
	rest := s.changes.output
	size := 0
	for _, c := range rest {
		size += len(c.Text)
	}
	if s.parent.foreign() || size >= guestlog.Max { // or a gap would lie between what is left and what is new
		for _, n := range ring {
			own.put(index.Kernel, n, 1, nil)
		}
		ring = nil
	}
	if len(rest) == 0 {
		return
	}
	at, data := uint32(outputFirst), []byte(nil)
	if i := slices.IndexFunc(ring, func(n uint32) bool { return !slices.Contains(ring, nextInRing(n)) }); i >= 0 {
		at = ring[i]
		err := s.parent.readPages(s.ctx, index.Kernel, []uint32{at}, forCopy, func(batch []page) error {
			for _, p := range batch {
				_, used := guestlog.Parse(p.data)
				data = slices.Clone(p.data[:used])
			}
			return nil
		})
		if err != nil { // old output is not worth a failed save
			at, data = nextInRing(at), nil
		}
	}
	for ; len(rest) > 0; at, data = nextInRing(at), nil {
		data, rest = guestlog.Fill(data, pageSize, rest)
		own.put(index.Kernel, at, 1, data)
	}
	own.put(index.Kernel, at, 1, nil)
}
