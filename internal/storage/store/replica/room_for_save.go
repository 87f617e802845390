package replica

import (
	"context"
	"maps"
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
	rooms, withGarbage := map[*Server]int64{}, map[*Server]int64{}
	for server, status := range measureTogether(ctx, staying) {
		room := status.Room()
		rooms[server] = room
		for _, v := range status.Volumes {
			room += v.WithoutHoles().Garbage
		}
		withGarbage[server] = room
	}
	r.now, r.soon = staying.largestSpreadSave(rooms), staying.largestSpreadSave(withGarbage)
	return r.now, r.soon
}

// largestSpreadSave is largestSave, for a save that also needs a whole copy outside each zone and off each machine.
func (all Servers) largestSpreadSave(rooms map[*Server]int64) int64 {
	largest := largestSave(slices.Collect(maps.Values(rooms)))
	for here := range rooms {
		var elsewhere int64
		for other, room := range rooms {
			if elsewhere >= largest {
				break
			}
			if !all.isTooNear(other, Servers{here, here}) {
				elsewhere += max(room, 0)
			}
		}
		largest = min(largest, elsewhere)
	}
	return largest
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
