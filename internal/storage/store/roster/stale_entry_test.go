package roster

import (
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestAStaleEntryTakesTheRecordedAddressUnlessItMayBeOfACopy(t *testing.T) {
	recorded := actor.StoreList{Cluster: "c", Generation: 1, Reached: 9, Servers: at("real", "abcd")}
	for want, listed := range map[string][]actor.StoreServer{
		"real-d": slices.Concat(at("real", "abc"), at("old", "d")),
		"copy-d": at("copy", "abcd"),
	} {
		search := Search{Saved: recorded.Servers, answers: map[string]actor.StoreList{}}
		for _, s := range recorded.Servers {
			search.answers[s.Addr] = recorded
		}
		search.choose(actor.StoreList{Cluster: "c", Generation: 1, Reached: 5, Servers: listed}, nil, nil)
		entry := listed[3]
		entry.Relieved = true
		if got := search.Locate(recorded.Servers)(entry); got.Addr != want || got.Relieved {
			t.Errorf("the entry at %s became %+v, and should be at %s, with its word needed", entry.Addr, got, want)
		}
	}
}
