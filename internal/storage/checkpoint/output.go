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

// The guest's latest output is kept in a ring of pages in the kernel's space, beyond the largest possible state.
// The page after the newest is never stored, and that gap shows where the ring continues. A wake reads none of the ring.
const (
	outputFirst = maxKernel / pageSize
	outputPages = guestlog.Max/pageSize + 4
	outputGroup = outputFirst / pageset.Group
)

// AddOutput adds to the guest's output that the next cut will keep. It does no I/O.
func (im *Image) AddOutput(chunks []guestlog.Chunk) {
	im.mu.Lock()
	defer im.mu.Unlock()
	im.top.output = lastOutput(im.top.output, chunks)
}

func lastOutput(older, newer []guestlog.Chunk) []guestlog.Chunk {
	return guestlog.Last(guestlog.Max, slices.Concat(older, newer))
}

// Output returns the chunks of an actor's output that its checkpoint holds, in no order. It does not use the caches.
func Output(ctx context.Context, st store.Store, key *Key, owner actor.UID, root actor.Root) (chunks []guestlog.Chunk, err error) {
	if root.IsZero() || root.Pack.Owner != owner { // A fork has none of its source's output.
		return nil, nil
	}
	s, err := openUncached(ctx, st, key, root)
	if err != nil {
		return nil, err
	}
	return s.output(ctx)
}

func (s *storedCheckpoint) output(ctx context.Context) (chunks []guestlog.Chunk, err error) {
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

// outputRing returns the pages of the output's ring that are stored.
func (s *storedCheckpoint) outputRing() []uint32 {
	return storedPages(s.index.From(index.Kernel, outputGroup))
}

func nextInRing(n uint32) uint32 { return outputFirst + (n-outputFirst+1)%outputPages }

// outputPages adds the pages of the ring that the new output changes to own.
func (s *save) outputPages(own *blobs) {
	ring := s.parent.outputRing()
	rest := s.changes.output
	size := 0
	for _, c := range rest {
		size += len(c.Text)
	}
	// The old output is dropped if it is another actor's, or if the new output is so long that some in between has been
	// lost.
	if s.parent.foreign() || size >= guestlog.Max {
		for _, n := range ring {
			own.put(index.Kernel, n, 1, nil)
		}
		ring = nil
	}
	if len(rest) == 0 {
		return
	}
	// The new output continues in the newest page of the ring, which is the one before the gap.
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
		if err != nil { // Old output is not worth a failed save, so the new output starts on the next page.
			at, data = nextInRing(at), nil
		}
	}
	for len(rest) > 0 {
		data, rest = guestlog.Fill(data, pageSize, rest)
		own.put(index.Kernel, at, 1, data)
		at = nextInRing(at)
		data = nil
	}
	own.put(index.Kernel, at, 1, nil)
}
