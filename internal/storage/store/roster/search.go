package roster

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

const (
	// askTimeout is how long a server gets to give its list. One that misses it is asked again at the next call. It is a judgement.
	askTimeout = 5 * time.Second
	// askers bounds how many servers are asked at once.
	askers = 64
)

// Keep writes the list that the store server of dir gives to a Search, and returns once it is synced.
func Keep(dir string, list actor.StoreList) error {
	data, err := json.Marshal(list)
	if err != nil {
		return err
	}
	return replace(seaweed.NotePath(dir), data)
}

// Kept returns what Keep last wrote. That is the zero list if there is none, or if it is damaged.
func Kept(dir string) actor.StoreList {
	data, _ := os.ReadFile(seaweed.NotePath(dir))
	return decodeKept(data)
}

func decodeKept(data []byte) (list actor.StoreList) {
	if json.Unmarshal(data, &list) != nil {
		return actor.StoreList{}
	}
	return list
}

// Search finds the servers that may have the end of the catalog, when any one list of them may be old.
// It asks each server that it knows of for that server's own list, until it learns of no more.
type Search struct {
	Keys *trust.Keys
	// Given has the servers whose addresses the operator has given. A server whose name is not known has its address for one.
	Given []actor.StoreServer
	// Saved is the list from the folder of a node or a member. It has no date, so all its servers count.
	Saved []actor.StoreServer
	// Named has the servers of the join file. They all count, and must all answer: see Silent. Their addresses are no more than hints,
	// because a copy of a cluster may have the original's file.
	Named []actor.StoreServer

	resolved map[string][]string        // resolved has what Resolve says of each given address.
	answers  map[string]actor.StoreList // answers has the list of each address that has answered.
	chosen   []actor.StoreServer        // chosen is the last result of Servers.
	where    whereabouts                // where is what the last call of Servers found.
}

// Servers returns the servers that must be heard. own is the registry's list, and announced has those that it was told of.
// joined has the servers that have announced themselves to it. Some of the result may be Nowhere.
func (s *Search) Servers(
	ctx context.Context, own actor.StoreList, announced []actor.StoreList, joined []actor.StoreServer,
) []actor.StoreServer {
	if s.answers == nil {
		s.answers = map[string]actor.StoreList{}
		s.resolved = map[string][]string{}
		for _, g := range s.Given {
			s.resolved[g.Addr] = Resolve(ctx, g.Addr)
		}
		s.Named = byIP(s.Named)
		s.Saved = slices.Concat(s.Saved, s.Named)
	}
	asked := map[string]bool{}
	for {
		servers, named := s.choose(own, announced, joined)
		var addrs []string
		for _, server := range named {
			if !asked[server.Addr] && !s.hasAnswered(server) {
				asked[server.Addr] = true
				addrs = append(addrs, server.Addr)
			}
		}
		if len(addrs) == 0 {
			s.chosen = servers
			return servers
		}
		s.ask(ctx, addrs)
	}
}

// byIP returns the servers at the addresses under which they would enrol. The call to a server reports a name that does not resolve.
func byIP(servers []actor.StoreServer) []actor.StoreServer {
	servers = slices.Clone(servers)
	for i, s := range servers {
		host, port, _ := net.SplitHostPort(s.Addr)
		if ip, err := seaweed.Resolve(host); err == nil {
			servers[i].Addr = net.JoinHostPort(ip.String(), port)
		}
	}
	return servers
}

// Heard returns the names of the servers that had answered by the last call of Servers.
func (s *Search) Heard() (names []string) {
	for _, server := range s.chosen {
		if s.hasAnswered(server) {
			names = append(names, cmp.Or(s.answers[server.Addr].Keeper, server.Name))
		}
	}
	return names
}

// Silent returns those of Named that had not.
func (s *Search) Silent() []actor.StoreServer {
	heard := s.Heard()
	return slices.DeleteFunc(slices.Clone(s.Named), func(named actor.StoreServer) bool { return slices.Contains(heard, named.Name) })
}

// Resolve returns addr with each of its host's IP addresses, or nil if those are unknown. A server is usually listed by its IP address.
func Resolve(ctx context.Context, addr string) (addrs []string) {
	host, port, _ := net.SplitHostPort(addr)
	ips, _ := net.DefaultResolver.LookupHost(ctx, host) // The call to that server reports any error.
	for _, ip := range ips {
		addrs = append(addrs, net.JoinHostPort(ip, port))
	}
	return addrs
}

func (s *Search) hasAnswered(server actor.StoreServer) bool {
	_, ok := s.answers[server.Addr]
	return ok
}

// choose returns the servers that must be heard, as far as the answers show, and all those that are worth asking.
func (s *Search) choose(own actor.StoreList, announced []actor.StoreList, joined []actor.StoreServer) (servers, named []actor.StoreServer) {
	if own.Reached == 0 { // The servers of an emptied registry have enrolled there, or a rebuild has located them.
		joined = slices.Concat(joined, slices.DeleteFunc(slices.Clone(own.Servers), IsNowhere))
	} else {
		joined = nil // These announcements are as old as the registry.
	}
	latest := s.latest(own, announced, func(string) bool { return true })

	// The name is needed to see that a list has the same server at its former address.
	given := slices.Clone(s.Given)
	known := slices.Concat(joined, own.Servers, latest, s.Named)
	for i, g := range given {
		for _, addr := range append([]string{g.Addr}, s.resolved[g.Addr]...) {
			if at := indexOfAddr(known, addr); at >= 0 && g.Name == g.Addr {
				given[i].Addr = addr
				given[i].Name = cmp.Or(s.answers[addr].Keeper, known[at].Name) // An old list may have another server there.
				break
			}
		}
	}
	isSilent := func(other actor.StoreServer) bool {
		return !s.hasAnswered(other) || cmp.Or(s.answers[other.Addr].Keeper, other.Name) != other.Name
	}
	s.where = whereabouts{ours: slices.Concat(given, joined), entries: slices.Concat(own.Servers, latest)}
	s.where.found = Union(s.where.ours, slices.DeleteFunc(slices.Concat(own.Servers, s.Saved, latest), isSilent))
	s.where.listsAnyThatAnswers = len(slices.DeleteFunc(slices.Clone(own.Servers), isSilent)) > 0
	// A server at an address that nothing knows may be any of them.
	s.where.moved = s.where.differsFrom(latest) || slices.ContainsFunc(given, func(g actor.StoreServer) bool { return g.Name == g.Addr })
	if s.where.moved {
		latest = s.latest(own, announced, func(addr string) bool { return indexOfAddr(s.where.ours, addr) >= 0 })
	}

	// A server that only an old registry lists has been retired, unless it has enrolled there. It counts only if it answers.
	// Of one server's addresses, one that answers is taken.
	others := slices.DeleteFunc(slices.Concat(latest, s.Saved, own.Servers), func(other actor.StoreServer) bool {
		return slices.ContainsFunc(s.Given, func(g actor.StoreServer) bool { return g.Name == other.Name })
	})
	servers = slices.Concat(given, slices.DeleteFunc(slices.Clone(others), isSilent), latest, s.Saved)
	for i := range servers {
		servers[i] = s.where.locate(servers[i])
	}
	servers = Union(servers)
	return servers, slices.DeleteFunc(slices.Concat(given, servers, others), IsNowhere)
}

// latest returns the servers of the lists that no other supersedes. It takes an answer only from an address that counts.
func (s *Search) latest(own actor.StoreList, announced []actor.StoreList, counts func(addr string) bool) (latest []actor.StoreServer) {
	lists := append([]actor.StoreList{own}, announced...)
	for _, addr := range slices.Sorted(maps.Keys(s.answers)) {
		if counts(addr) {
			lists = append(lists, s.answers[addr])
		}
	}
	taken := map[actor.StoreServer]bool{} // Most lists are the same.
	for _, list := range lists {
		if slices.ContainsFunc(lists, func(other actor.StoreList) bool { return other.Supersedes(list) }) {
			continue
		}
		for _, server := range list.Servers {
			if !taken[server] {
				taken[server] = true
				latest = append(latest, server)
			}
		}
	}
	return latest
}

// ask adds the lists of the servers that answer.
func (s *Search) ask(ctx context.Context, addrs []string) {
	var mu sync.Mutex
	var asking errgroup.Group
	asking.SetLimit(askers)
	for _, addr := range addrs {
		asking.Go(func() error {
			note, err := s.readNote(ctx, addr)
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				s.answers[addr] = decodeKept(note)
			}
			return err
		})
	}
	_ = asking.Wait() // The listing of the catalog names the servers that do not answer.
}

func (s *Search) readNote(ctx context.Context, addr string) ([]byte, error) {
	client, err := seaweed.NewClient(addr, s.Keys)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	if err := client.Ping(ctx); err != nil { // This fails at once if the server is down.
		return nil, err
	}
	return client.Note(ctx)
}
