package checkpoint

import (
	"bytes"
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/index"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/ledger"
)

// Ledger holds every request id that the actor has been given, and its latest answers. It is safe for concurrent use.
// Its reads retry and fail as those of a Space do, and also end with their context.
type Ledger struct{ im *Image }

// An answer is the actor's reply to the request with that sequence number.
type answer struct {
	seq  actor.Seq
	data []byte
}

// latest joins older and newer, and returns the last ledger.Kept answers. A newer answer to one request takes the older's place.
func latest(older []answer, newer ...answer) []answer {
	all := slices.Clone(older)
	for _, a := range newer {
		if i := slices.IndexFunc(all, func(b answer) bool { return b.seq == a.seq }); i >= 0 {
			all[i] = a
		} else {
			all = append(all, a)
		}
	}
	return all[max(len(all)-ledger.Kept, 0):]
}

// ids returns the checkpoint's table of request ids.
func (s *storedCheckpoint) ids() ledger.Table {
	stored := func(n uint32) bool { return s.hasIDs() && s.index.Has(index.Ledger, n) }
	return ledger.Table{Salt: s.ledgerSalt, Stored: stored}
}

// hasIDs reports whether the checkpoint holds request ids of the actor that reads it.
func (s *storedCheckpoint) hasIDs() bool {
	return len(s.index.Branches[index.Ledger]) > 0 && !s.foreign()
}

// inLayers calls found with each layer, newest first, until it reports true. If
// none does, it returns the parent.
func (l *Ledger) inLayers(found func(*changes) bool) (*storedCheckpoint, error) {
	l.im.mu.RLock()
	defer l.im.mu.RUnlock()
	if err := context.Cause(l.im.life); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(l.im.layersLocked(), found) {
		return nil, nil
	}
	return l.im.parent, nil
}

// Lookup returns a request id's entry. It reads one bucket at most.
func (l *Ledger) Lookup(ctx context.Context, key [16]byte) (e actor.Entry, ok bool, err error) {
	parent, err := l.inLayers(func(c *changes) bool {
		e, ok = c.entries[key]
		return ok
	})
	if parent == nil || !parent.hasIDs() {
		return e, ok, err
	}
	err = l.im.read(ctx, parent, func(ctx context.Context, s *storedCheckpoint) error {
		first, _ := s.ids().Bucket(key)
		bucket, err := s.readRun(ctx, index.Ledger, first, ledger.BucketSize)
		if err == nil {
			e, ok, err = ledger.Find(bucket, key)
		}
		return err
	})
	return e, ok, err
}

// Add records a request id, and replaces any entry with the same key. It does no I/O.
func (l *Ledger) Add(e actor.Entry) {
	l.im.mu.Lock()
	defer l.im.mu.Unlock()
	l.im.top.entries[e.Key] = e
}

// Keep holds a copy of an answer of up to 160 KiB, until 64 newer ones have been kept.
// It ignores a longer one. It does no I/O.
func (l *Ledger) Keep(seq actor.Seq, data []byte) {
	if len(data) > ledger.MaxAnswer {
		return
	}
	kept := answer{seq, bytes.Clone(data)}
	l.im.mu.Lock()
	defer l.im.mu.Unlock()
	l.im.top.answers = latest(l.im.top.answers, kept)
}

// Answer returns what Keep was given, if it is still held.
func (l *Ledger) Answer(ctx context.Context, seq actor.Seq) (data []byte, ok bool, err error) {
	parent, err := l.inLayers(func(c *changes) bool {
		for _, a := range c.answers {
			if a.seq == seq {
				data, ok = a.data, true
			}
		}
		return ok
	})
	if parent == nil {
		return bytes.Clone(data), ok, err
	}
	err = l.im.read(ctx, parent, func(ctx context.Context, s *storedCheckpoint) (err error) {
		var slot ledger.Slot
		slot, ok = s.answers.Find(seq)
		data, err = s.readRun(ctx, index.Answers, slot.Page, slot.Length)
		return err
	})
	if err != nil || !ok {
		return nil, false, err
	}
	return data, true, nil
}

// EachSaved calls id with every request id of the image's checkpoint, and then kept with each answer, oldest first.
// It leaves out what has been added since that was saved.
func (l *Ledger) EachSaved(ctx context.Context, id func(actor.Entry) error, kept func(actor.Seq, []byte) error) error {
	parent, err := l.inLayers(func(*changes) bool { return false })
	if err != nil {
		return err
	}
	for pages := range slices.Chunk(parent.ledgerPages(), window) {
		var entries []actor.Entry
		err := l.im.read(ctx, parent, func(ctx context.Context, s *storedCheckpoint) (err error) {
			entries, err = s.readEntries(ctx, pages)
			return err
		})
		if err != nil {
			return err
		}
		for _, e := range entries {
			if err := id(e); err != nil {
				return err
			}
		}
	}
	for _, slot := range parent.answers {
		data, _, err := l.Answer(ctx, slot.Seq)
		if err == nil {
			err = kept(slot.Seq, data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
