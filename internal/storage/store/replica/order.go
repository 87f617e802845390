package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// Server is a store server, and our connection to it.
type Server struct {
	actor.StoreServer
	*link
	seed  uint64         // seed is the Seed of the server's name.
	files *seaweed.Files // files is nil unless this process reads the server's folder directly.
}

// Servers is a list of servers.
type Servers []*Server

// Unconnected returns servers that can be put in order, and cannot be called.
func Unconnected(list []actor.StoreServer) (servers Servers) {
	for _, info := range list {
		servers = append(servers, &Server{StoreServer: info, seed: Seed(info.Name)})
	}
	return servers
}

// Entries returns the servers as the registry lists them.
func (all Servers) Entries() (list []actor.StoreServer) {
	for _, s := range all {
		list = append(list, s.StoreServer)
	}
	return list
}

// Likely returns the start of a pack's order, where its copies nearly always are.
func (all Servers) Likely() Servers { return all[:min(len(all), likely)] }

// Order returns the servers as a group prefers them: by rendezvous hashing, but with one server
// of each machine before any machine's second, and with those that are retiring last. Within that, the zones take turns.
// Changing this function moves every pack.
func (all Servers) Order(g seaweed.Group) Servers {
	order := slices.Clone(all)
	slices.SortFunc(order, func(a, b *Server) int { return cmp.Compare(Score(b.seed, uint64(g)), Score(a.seed, uint64(g))) })
	seen := make(map[string]int, len(order))
	type zoneRound struct {
		zone  string
		round int
	}
	turns := map[zoneRound]int{}
	return order.by(func(s *Server) int {
		if s.Retiring {
			return len(all) * len(all)
		}
		round := seen[s.Machine]
		seen[s.Machine]++
		turn := 0
		if s.Zone != "" {
			turn = turns[zoneRound{s.Zone, round}]
			turns[zoneRound{s.Zone, round}]++
		}
		return round*len(all) + turn
	})
}

// First returns the first Copies of Order, without sorting the rest.
func (all Servers) First(g seaweed.Group) Servers {
	first := make(Servers, 0, Copies)
	for len(first) < Copies {
		var best *Server
		var high uint64
		fewest := Copies // fewest is how many of first are in the zone of best.
		for _, s := range all {
			score := Score(s.seed, uint64(g))
			near := first.inZone(s.Zone)
			if near > fewest || near == fewest && score < high || s.Retiring {
				continue
			}
			if !slices.ContainsFunc(first, func(f *Server) bool { return f.Machine == s.Machine }) {
				best = s
				high = score
				fewest = near
			}
		}
		if best == nil { // There are fewer machines than copies.
			return all.Order(g)[:min(Copies, len(all))]
		}
		first = append(first, best)
	}
	return first
}

// by returns the servers sorted by rising rank, and keeps the order of equals. It calls rank once for each server, in
// order.
func (all Servers) by(rank func(*Server) int) Servers {
	type ranked struct {
		*Server
		rank int
	}
	list := make([]ranked, len(all))
	for i, s := range all {
		list[i] = ranked{s, rank(s)}
	}
	slices.SortStableFunc(list, func(a, b ranked) int { return a.rank - b.rank })
	sorted := make(Servers, len(all))
	for i, r := range list {
		sorted[i] = r.Server
	}
	return sorted
}

// Seed hashes a name for Score.
func Seed(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// Score is the weight of rendezvous hashing: an item goes to the seeds that score highest. It is SplitMix64.
func Score(seed, item uint64) uint64 {
	x := seed + (item+1)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
