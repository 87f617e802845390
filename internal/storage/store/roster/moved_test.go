package roster

import (
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// at returns a server for each letter of names, at an address in place.
func at(place, names string) (servers []actor.StoreServer) {
	for name := range strings.SplitSeq(names, "") {
		servers = append(servers, actor.StoreServer{Name: name, Addr: place + "-" + name})
	}
	return servers
}

// The catalog has a, b, c and d at their real addresses.
func TestARebuildOfMovedServersUsesNoAddressThatIsNotItsOwn(t *testing.T) {
	dated := func(reached int64, servers ...[]actor.StoreServer) actor.StoreList {
		return actor.StoreList{Cluster: "c", Generation: 1, Reached: reached, Servers: slices.Concat(servers...)}
	}
	backup, grown := dated(5, at("real", "abcd")), dated(9, at("real", "abcde"))
	mixed := dated(5, at("copy", "abc"), at("real", "d")) // The copies have enrolled in a copy of the registry.
	var given []actor.StoreServer
	for _, s := range at("copy", "abc") {
		given = append(given, actor.StoreServer{Name: s.Addr, Addr: s.Addr})
	}
	apart := append(at("copy", "abc"), Nowhere(actor.StoreServer{Name: "d"}))
	for name, c := range map[string]struct {
		given, saved, joined []actor.StoreServer
		own                  actor.StoreList
		copiesKeep           actor.StoreList
		realIsDown           bool
		want                 []actor.StoreServer
	}{
		"given":            {given: given, own: dated(0, at("copy", "abc")), copiesKeep: backup, want: apart},
		"only announced":   {given: given, joined: at("copy", "abc"), copiesKeep: backup, want: apart},
		"no list kept":     {given: given, joined: at("copy", "abc"), want: apart},
		"a node's list":    {saved: at("real", "abcd"), joined: at("copy", "abc"), copiesKeep: backup, want: apart},
		"copied members":   {given: given, own: mixed, copiesKeep: mixed, want: apart},
		"real one is down": {given: given, own: mixed, copiesKeep: mixed, realIsDown: true, want: apart},
		"half rebuilt":     {given: given, own: dated(0, apart), copiesKeep: backup, want: apart},
		"one has moved": {
			saved: at("real", "abcd"), joined: append(at("copy", "a"), at("real", "bcd")...), copiesKeep: backup, realIsDown: true,
			want: append(at("copy", "a"), at("real", "bcd")...),
		},
		"none has moved": {saved: at("real", "abcd"), want: at("real", "abcd")},
	} {
		search := Search{Given: c.given, Saved: c.saved, answers: map[string]actor.StoreList{}}
		for _, s := range at("copy", "abc") {
			search.answers[s.Addr] = c.copiesKeep
		}
		for _, s := range grown.Servers {
			if !c.realIsDown {
				search.answers[s.Addr] = grown
			}
		}
		heard, _ := search.choose(c.own, nil, c.joined)
		isReal := func(s actor.StoreServer) bool { return grown.Has(s.Addr) }
		if !c.realIsDown && slices.Equal(c.want, apart) && slices.ContainsFunc(heard, isReal) {
			t.Errorf("%s: the catalog is read from %v", name, heard)
		}
		locate := search.Locate(backup.Servers)
		var listed []actor.StoreServer
		for _, s := range backup.Servers {
			listed = append(listed, locate(s))
		}
		if !slices.Equal(listed, c.want) {
			t.Errorf("%s: the rebuilt registry lists %v", name, listed)
		}
	}
}

// Since the registry was copied, d has moved and e has been given its address.
func TestARebuildAsksAServerForItsName(t *testing.T) {
	old := actor.StoreList{Cluster: "c", Generation: 1, Reached: 5, Servers: at("old", "abcd")}
	now := slices.Concat(at("old", "abc"), []actor.StoreServer{{Name: "e", Addr: "old-d"}}, at("new", "d"))
	var given []actor.StoreServer
	answers := map[string]actor.StoreList{}
	for _, s := range now {
		given = append(given, actor.StoreServer{Name: s.Addr, Addr: s.Addr})
		answers[s.Addr] = actor.StoreList{Cluster: "c", Generation: 1, Reached: 9, Servers: now, Keeper: s.Name}
	}
	for flag, search := range map[string]Search{"--servers": {Given: given}, "--servers-from": {Saved: now}} {
		search.answers = answers
		if heard, _ := search.choose(old, nil, nil); !slices.Equal(heard, now) {
			t.Errorf("with %s, the catalog is read from %v", flag, heard)
		}
		for _, s := range now {
			if listed := search.Locate(now)(s); listed != s {
				t.Errorf("with %s, %v is listed as %v", flag, s, listed)
			}
		}
	}
}

// The operator gives a host's name, and the server is listed by its IP address.
func TestAServerThatIsGivenByItsHostsNameHasNotMoved(t *testing.T) {
	listed := actor.StoreServer{Name: "a", Addr: "127.0.0.1:7440"}
	old := actor.StoreList{Cluster: "c", Generation: 1, Reached: 5, Servers: []actor.StoreServer{listed}}
	const given = "localhost:7440"
	search := Search{
		Given:    []actor.StoreServer{{Name: given, Addr: given}},
		resolved: map[string][]string{given: {"[::1]:7440", listed.Addr}},
	}
	if heard, _ := search.choose(old, nil, nil); !slices.Equal(heard, old.Servers) {
		t.Errorf("the catalog is read from %v", heard)
	}
}
