package actor

import (
	"strings"
	"testing"
)

func TestAServerKeepsTheLatestList(t *testing.T) {
	// Each letter is a server, and a capital is one that is retiring.
	list := func(cluster string, generation uint64, reached int64, letters string) StoreList {
		l := StoreList{Cluster: cluster, Generation: generation, Reached: reached}
		for _, letter := range strings.Split(letters, "") {
			name := strings.ToLower(letter)
			l.Servers = append(l.Servers, StoreServer{Name: name, Addr: name, Retiring: name != letter})
		}
		return l
	}
	kept := list("ours", 2, 50, "abCd")
	for _, c := range []struct {
		registry string
		seen     StoreList
		want     string
	}{
		{"later", list("ours", 2, 51, "abe"), "abe"},
		{"rebuilt", list("ours", 3, 7, "abe"), "abe"},
		{"put back", list("ours", 2, 49, "ab"), "abcd"},
		{"put back to before a rebuild", list("ours", 1, 900, "ab"), "abcd"},
		{"of the same date", list("ours", 2, 50, "abe"), "abed"},
		{"emptied", list("random", 0, 0, "a"), "abcd"},
		{"half rebuilt", list("ours", 3, 0, "a"), "abcd"},
		{"a second cluster's", list("second", 9, 900, "xyz"), "abcd"},
		{"that of another cluster, which the server has joined", list("second", 1, 5, "ayz"), "ayz"},
	} {
		got := ""
		for _, s := range kept.After(c.seen, "a").Servers {
			got += s.Name
		}
		if got != c.want {
			t.Errorf("if the registry is %s, the server keeps %s, want %s", c.registry, got, c.want)
		}
	}
}
