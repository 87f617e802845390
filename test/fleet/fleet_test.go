package main

import (
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/fleet/standin"
)

func TestMain(m *testing.M) {
	if _, ok := os.LookupEnv(roleVariable); ok {
		main()
		return
	}
	m.Run()
}

// The fleet fails on a wrong answer or a request that is never served, however slow the machine is.
func TestASmallFleetAnswersRightly(t *testing.T) {
	for store, servers := range map[string]string{"a folder": "0", "store servers": "6"} {
		t.Run(store, func(t *testing.T) {
			t.Parallel()
			out, err := self(t.Context(), "", "-dir", t.TempDir(), "-store-dir", t.TempDir(), "-seed", "1", "-nice", "0", "-active", "100",
				"-bin", storetest.Bin(t), "-servers", servers,
				"nodes=2", "actors=2000", "nodes=6", "load=50,2s", "load=50,2s,kill").CombinedOutput()
			t.Logf("\n%s", out)
			if err != nil || strings.Count(string(out), "; 0 wrong or unserved") != 2 {
				t.Fatal("the run failed:", err)
			}
		})
	}
}

func TestTheModelObjects(t *testing.T) {
	after := func(keys ...string) (state string) {
		for _, key := range keys {
			state = standin.Next(state, "a", key)
		}
		return state
	}
	answer := func(found string, seq, epoch, checkpoint, rollbacks uint64) *client.Response {
		h := http.Header{}
		peer.SetNumber(h, peer.HeaderSeq, seq)
		peer.SetNumber(h, peer.HeaderEpoch, epoch)
		peer.SetNumber(h, peer.HeaderCheckpoint, checkpoint)
		peer.SetNumber(h, peer.HeaderRollbacks, rollbacks)
		return &client.Response{Header: h, Body: []byte(found)}
	}
	// Request 1 is in a checkpoint, 2 is not, and 3 was interrupted.
	for name, c := range map[string]struct {
		*client.Response
		right bool
	}{
		"3 ran":                 {answer(after("1", "2", "3"), 4, 2, 1, 0), true},
		"3 did not":             {answer(after("1", "2"), 4, 2, 1, 0), true},
		"a rollback":            {answer(after("1"), 4, 3, 1, 1), true},
		"a silent one":          {answer(after("1"), 4, 3, 1, 0), false},
		"one past a checkpoint": {answer(after(), 4, 3, 1, 1), false},
		"one in the same epoch": {answer(after("1"), 4, 2, 1, 1), false},
		"2 ran twice":           {answer(after("1", "2", "2"), 4, 2, 1, 0), false},
		"a seq used again":      {answer(after("1", "2"), 2, 2, 1, 0), false},
	} {
		m := newModel("a")
		for i, r := range []*client.Response{answer(after(), 1, 1, 0, 0), answer(after("1"), 2, 2, 1, 0)} {
			if err := m.answered(fmt.Sprint(i+1), r); err != nil {
				t.Fatal(err)
			}
		}
		m.unanswered("3")
		if err := m.answered("4", c.Response); (err == nil) != c.right {
			t.Errorf("%s: the model says %v", name, err)
		}
	}
}
