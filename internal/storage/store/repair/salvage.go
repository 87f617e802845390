package repair

import (
	"bytes"
	"context"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/iopriority"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// When every copy of a pack is damaged, the damage is seldom in one place. Nodes can then still read every frame, but
// would lose some with any one server. So repair pieces the pack together, and the pack's checksum says whether it has.
const (
	// pieceSize is the unit in which the copies are compared. It is a disk's sector.
	pieceSize = 512
	// maxGuesses bounds the combinations of pieces that are tried. Each costs one checksum of the pack.
	maxGuesses = 1024
)

// salvage pieces a pack together from its damaged copies. It returns nil if it cannot.
func (r *repairer) salvage(ctx context.Context, pace pace, volume int, key seaweed.Key, holders replica.Servers) (actor.PackID, []byte) {
	byLength := make(map[int][][]byte) // A copy whose length is corrupt cannot be compared with the others.
	for _, server := range holders {
		var data []byte
		err := r.transfer(ctx, server, demand{class: iopriority.Repair}, func(ctx context.Context) (err error) {
			data, err = server.Salvage(ctx, volume, key)
			return err
		})
		pace.spend(ctx, len(data))
		if err == nil {
			byLength[len(data)] = append(byLength[len(data)], data)
		}
	}
	var id actor.PackID
	sound := func(data []byte) bool {
		var err error
		id, err = r.Check(data)
		return err == nil && seaweed.PlaceOf(id).Volume == volume && seaweed.PlaceOf(id).Key == key
	}
	for _, copies := range byLength {
		if data := pieceTogether(copies, sound); data != nil {
			r.Log.Warn("every copy of a pack was damaged, and it has been pieced together from them", "pack", id)
			return id, data
		}
	}
	return actor.PackID{}, nil
}

// pieceTogether returns a combination of some copies of one length that sound accepts, or nil. It first lets the copies
// vote on each byte. Failing that, it tries each copy's version of each stretch in which they differ.
func pieceTogether(copies [][]byte, sound func([]byte) bool) []byte {
	guess := slices.Clone(copies[0])
	stretches := disagreements(copies)
	for _, s := range stretches {
		for i := s.start; i < s.end; i++ {
			guess[i] = commonest(copies, i)
		}
	}
	if sound(guess) {
		return guess
	}
	for n := range maxGuesses {
		// The digits of n say which copy each stretch comes from.
		for _, s := range stretches {
			copy(guess[s.start:s.end], copies[n%len(copies)][s.start:s.end])
			n /= len(copies)
		}
		if n > 0 { // Every combination has been tried.
			return nil
		}
		if sound(guess) {
			return guess
		}
	}
	return nil
}

// A stretch is a range of a pack's bytes.
type stretch struct{ start, end int }

// disagreements returns the longest runs of pieces in which the copies are not all the same.
func disagreements(copies [][]byte) (stretches []stretch) {
	for start := 0; start < len(copies[0]); start += pieceSize {
		end := min(start+pieceSize, len(copies[0]))
		differs := func(other []byte) bool { return !bytes.Equal(other[start:end], copies[0][start:end]) }
		if !slices.ContainsFunc(copies[1:], differs) {
			continue
		}
		if last := len(stretches) - 1; last >= 0 && stretches[last].end == start {
			stretches[last].end = end
		} else {
			stretches = append(stretches, stretch{start, end})
		}
	}
	return stretches
}

// commonest returns the byte that most of the copies have at i.
func commonest(copies [][]byte, i int) byte {
	var votes [256]uint8
	best := copies[0][i]
	for _, data := range copies {
		votes[data[i]]++
		if votes[data[i]] > votes[best] {
			best = data[i]
		}
	}
	return best
}
