package replica

import (
	"context"
	"slices"
	"sync"
	"time"
)

// roomForSave is the last result of Store.Room.
type roomForSave struct {
	mu        sync.Mutex
	now, soon int64
	at        time.Time
}

// Room asks every server, and returns how large a save the store could take: now, and once its garbage has been vacuumed.
// Servers that share a disk each report all of it, so the truth may be as little as one part in Copies of that.
func (s *Store) Room(ctx context.Context) (now, soon int64) {
	asked := time.Now()
	r := &s.roomForSave
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.at.After(asked) { // Another save has measured meanwhile.
		return r.now, r.soon
	}
	r.at = time.Now()
	staying := slices.DeleteFunc(slices.Clone(s.Servers()), func(s *Server) bool { return s.Retiring })
	var rooms, withGarbage []int64
	for _, status := range measureTogether(ctx, staying) {
		room := status.Room()
		rooms = append(rooms, room)
		for _, v := range status.Volumes {
			room += v.WithoutHoles().Garbage
		}
		withGarbage = append(withGarbage, room)
	}
	r.now, r.soon = largestSave(rooms), largestSave(withGarbage)
	return r.now, r.soon
}

// largestSave returns how many bytes fit on servers with so much room each, if no server may have two copies.
func largestSave(rooms []int64) int64 {
	if len(rooms) < Copies {
		return 0
	}
	slices.Sort(rooms)
	var sum int64
	for _, room := range rooms {
		sum += max(room, 0)
	}
	largest := sum
	for copies := Copies; copies > 0; copies-- {
		largest = min(largest, sum/int64(copies))
		// The roomiest server may take a whole copy, and leave the rest to the others.
		sum -= max(rooms[len(rooms)-1], 0)
		rooms = rooms[:len(rooms)-1]
	}
	return largest
}
