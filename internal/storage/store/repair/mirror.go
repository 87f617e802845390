package repair

import (
	"context"
	"fmt"
	"hash/fnv"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// A node keeps a copy of every server's index of each volume that it reviews, and reads only the rows that are new.
// Nearly every pack is on exactly its first three servers, which are its home. Such a pack needs no thought, whatever else happens.
// The others are odd, and the mirror keeps a list of those. Reviews, and all questions about missing copies, look only at that list.

// listTimeout is how long a server may take over an index. It is a judgement.
const listTimeout = 20 * time.Second

// mirrors has a mirror of each volume. Its zero value is ready for use.
type mirrors struct {
	volumes [seaweed.Volumes + 1]mirror
	homes   atomic.Pointer[homes] // homes is that of the latest list of servers.
}

// homes remembers the home of each group, for one placement.
type homes struct {
	placement uint64
	servers   replica.Servers
	groups    sync.Map // groups maps a seaweed.Group to its home.
}

// placementOf hashes all that decides where packs belong. A server has one position in all the lists that have one placement.
func placementOf(servers replica.Servers) uint64 {
	sum := fnv.New64a()
	for _, s := range servers {
		fmt.Fprintf(sum, "%q %q %q %q %t\n", s.Name, s.Addr, s.Machine, s.Zone, s.Retiring)
	}
	return sum.Sum64()
}

// of returns the sorted positions of a key's home. It returns none for an object, or if too few servers are staying.
func (h *homes) of(volume int, key seaweed.Key) []int {
	if volume == seaweed.CatalogVolume {
		return nil
	}
	group := key.Group(volume)
	if home, ok := h.groups.Load(group); ok {
		return home.([]int)
	}
	var home []int
	for _, server := range h.servers.First(group) {
		if !server.Retiring {
			home = append(home, slices.Index(h.servers, server))
		}
	}
	if len(home) < replica.Copies {
		home = nil
	}
	slices.Sort(home)
	h.groups.Store(group, home)
	return home
}

// A mirror is what one volume holds on every server. It names a server by its position in the list.
type mirror struct {
	sync.Mutex
	mirrored
}

type mirrored struct {
	volume  int
	homes   *homes
	indexes []mirroredIndex
	odd     map[seaweed.Key][]int // odd has the holders of each pack that is not exactly at home.
	// unjudged has the odd packs that have not been found in order, since they changed or the servers' conditions did.
	unjudged   map[seaweed.Key]bool
	conditions []condition
}

// A mirroredIndex is one server's part of a mirror. It is zero while that server cannot be listed.
type mirroredIndex struct {
	seaweed.Index
	// start and counters are from a status that is older than the keys.
	start    string
	counters seaweed.Volume
}

// A condition is the part of a server's state that decides whether an odd pack is in order.
type condition struct{ up, lost, accepts, nearlyFull bool }

// lock returns the mirror of a volume, arranged for a list of servers. The caller must unlock it.
func (ms *mirrors) lock(volume int, servers replica.Servers) *mirror {
	placement := placementOf(servers)
	m := &ms.volumes[volume]
	m.Lock()
	if m.homes != nil && m.homes.placement == placement {
		return m
	}
	h := ms.homes.Load()
	if h == nil || h.placement != placement {
		h = &homes{placement: placement, servers: servers}
		ms.homes.Store(h)
	}
	byAddr := map[string]mirroredIndex{}
	for at, index := range m.indexes {
		byAddr[m.homes.servers[at].Addr] = index
	}
	m.mirrored = mirrored{volume: volume, homes: h, odd: map[seaweed.Key][]int{}, unjudged: map[seaweed.Key]bool{}}
	for _, server := range servers {
		m.indexes = append(m.indexes, byAddr[server.Addr])
	}
	for at := range m.indexes {
		m.note(at, m.indexes[at].Keys())
	}
	return m
}

// drop frees the mirror of a volume.
func (ms *mirrors) drop(volume int) {
	m := &ms.volumes[volume]
	m.Lock()
	defer m.Unlock()
	m.mirrored = mirrored{}
}

// refresh reads the new rows of the servers that are up, and returns how many there were, and the servers that failed.
// Those count as holding nothing. If isFresh says that the view is new, it skips the servers whose counters have not changed.
func (m *mirror) refresh(ctx context.Context, v *view, isFresh bool) (rows int, failed replica.Servers) {
	type result struct {
		changed []seaweed.Key
		rows    int
		err     error
	}
	results := make([]result, len(v.servers))
	var listing sync.WaitGroup
	for at, server := range v.servers {
		index, r := &m.indexes[at], &results[at]
		start, counters := v.states[server.Name].Start, v.states[server.Name].volume(m.volume)
		unchanged := index.start == start && index.counters == counters
		switch {
		case !counters.Open(), isFresh && counters.Puts == 0:
			r.changed = index.Keys()
			*index = mirroredIndex{}
		case !isFresh || !unchanged:
			index.start, index.counters = start, counters
			listing.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, listTimeout)
				defer cancel()
				r.err = server.Do(ctx, func(ctx context.Context) (err error) {
					r.changed, r.rows, err = server.Refresh(ctx, m.volume, &index.Index)
					return err
				})
			})
		}
	}
	listing.Wait()
	for at, r := range results {
		if r.err != nil {
			failed = append(failed, v.servers[at])
			r.changed = m.indexes[at].Keys()
			m.indexes[at] = mirroredIndex{}
		}
		m.note(at, r.changed)
		rows += r.rows
	}
	return rows, failed
}

// note brings the list of odd packs up to date, for keys that have come or gone on one server.
func (m *mirror) note(at int, keys []seaweed.Key) {
	var holders []int
	for _, key := range keys {
		home := m.homes.of(m.volume, key)
		holders = append(holders[:0], at)
		holders = append(holders, home...)
		holders = append(holders, m.odd[key]...)
		slices.Sort(holders)
		holders = slices.DeleteFunc(slices.Compact(holders), func(at int) bool { return !m.indexes[at].Has(key) })
		if len(holders) == 0 || slices.Equal(holders, home) {
			delete(m.odd, key)
			delete(m.unjudged, key)
		} else {
			m.odd[key] = slices.Clone(holders)
			m.unjudged[key] = true
		}
	}
}

// holders returns the servers that have an odd pack.
func (m *mirror) holders(v *view, key seaweed.Key) (holders replica.Servers) {
	for _, at := range m.odd[key] {
		holders = append(holders, v.servers[at])
	}
	return holders
}

// oddPacks returns the odd packs that pick chooses, with their holders.
func (m *mirror) oddPacks(v *view, pick func(holders replica.Servers) bool) map[seaweed.Key]replica.Servers {
	picked := map[seaweed.Key]replica.Servers{}
	for key := range m.odd {
		if holders := m.holders(v, key); pick(holders) {
			picked[key] = holders
		}
	}
	return picked
}

// misplaced returns the packs that repair should copy or move, with their holders. It leaves all objects for the caller to judge.
func (m *mirror) misplaced(v *view) map[seaweed.Key]replica.Servers {
	if m.volume == seaweed.CatalogVolume {
		return m.oddPacks(v, func(replica.Servers) bool { return true })
	}
	conditions := make([]condition, len(v.servers))
	for at, server := range v.servers {
		s := v.states[server.Name]
		conditions[at] = condition{s.up(), s.lost, s.accepts(m.volume), s.nearlyFull()}
	}
	if !slices.Equal(conditions, m.conditions) {
		m.conditions = conditions
		for key := range m.odd {
			m.unjudged[key] = true
		}
	}
	// The packs of a group nearly always have the same holders, and so one verdict.
	type verdict struct {
		holders []int
		inPlace bool
	}
	verdicts := map[seaweed.Group][]verdict{}
	misplaced := map[seaweed.Key]replica.Servers{}
	for key := range m.unjudged {
		group, holders := key.Group(m.volume), m.holders(v, key)
		i := slices.IndexFunc(verdicts[group], func(known verdict) bool { return slices.Equal(known.holders, m.odd[key]) })
		if i < 0 {
			i = len(verdicts[group])
			verdicts[group] = append(verdicts[group], verdict{m.odd[key], v.settled(m.volume, key, holders) || v.spread(m.volume, key, holders)})
		}
		if verdicts[group][i].inPlace {
			delete(m.unjudged, key)
		} else {
			misplaced[key] = holders
		}
	}
	return misplaced
}
