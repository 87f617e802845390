package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"maps"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A reader checks each frame by itself, so a pack that fails its checksum still serves every actor that does not touch the damage.
// It is therefore copied as it is. A backup trusts the packs that its destination lists, so there it first gets a flaw.

// flawOf returns the empty object which says that a destination's copy of a pack may be damaged. It stays as long as the pack does.
func flawOf(id actor.PackID) store.Object { return store.Object{Kind: kindFlaw, Number: hashOf(id)} }

// hashOf returns the number that stands for a pack in the name of an object.
func hashOf(id actor.PackID) uint64 {
	sum := sha256.Sum256([]byte(store.Name(id)))
	return binary.BigEndian.Uint64(sum[:]) & store.MaxNumber
}

func (d Destination) noteFlaw(ctx context.Context, id actor.PackID) error {
	return patiently(ctx, func() error { return d.put(ctx, flawOf(id), nil) })
}

var errDiskAway = errors.New("try again once its disk is back, or move that file out of the store to give it up")

// fill calls copyAll, which gives c all that a new store is to have, and returns the damage. Nothing mends that store afterwards.
// So what the source's disk has kept failing is copied once more at the end, when a disk that was only away may be back.
//
// Preconditions: no other call of c is in progress.
func (c *copier) fill(ctx context.Context, copyAll func() (damaged []string, _ error)) ([]string, error) {
	pass := func() (_ []string, err error) {
		// An earlier pass or call may have left a damaged pack, and a folder or a bucket would refuse the sound one.
		if single, ok := c.to.(store.Scanner); ok {
			c.reread = true
			if c.has, err = stockOf(ctx, single); err != nil {
				return nil, err
			}
		}
		return copyAll()
	}
	damaged, err := pass()
	if err != nil || !c.hasGuessed {
		return damaged, err
	}
	maps.DeleteFunc(c.verdicts, func(_ actor.PackID, verdict error) bool { return errors.Is(verdict, store.ErrUnreadable) })
	return pass()
}

// salvageBlock is what a bad sector costs a file.
const salvageBlock = 4096

// salvage returns what can be read of a damaged pack, with zeros for the rest. It returns nil if that is too little to hold a frame.
func salvage(ctx context.Context, st store.Store, id actor.PackID) ([]byte, error) {
	read := func(off, n int) (data []byte, err error) {
		err = patiently(ctx, func() error {
			// With a check of the caller's, a store server makes none of its own.
			data, err = st.Read(ctx, id, off, n, func([]byte) error { return nil })
			return givingUp(err) // The disk has had its time, in the read of the whole pack.
		})
		return data, err
	}
	data, err := read(0, -1)
	if errors.Is(err, actor.ErrDamaged) {
		data, err = readByBlocks(read)
	}
	if err != nil && !isLost(err) {
		return nil, err
	}
	if len(data) <= pack.Overhead {
		return nil, nil
	}
	return data, nil
}

// readByBlocks reads past the blocks that a disk refuses. No store tells a pack's size, so it finds the end with ever shorter reads.
func readByBlocks(read func(off, n int) ([]byte, error)) (data []byte, _ error) {
	refused := 0
	for n := salvageBlock; n > 0; {
		block, err := read(len(data), n)
		switch {
		case err == nil:
			data = append(data, block...)
		case errors.Is(err, store.ErrShort):
			n /= 2
		case errors.Is(err, actor.ErrDamaged) && refused < pack.Size:
			data = append(data, make([]byte, n)...)
			refused += n
		default:
			return nil, err
		}
	}
	return data, nil
}
