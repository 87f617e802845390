package overview

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestDeadProcessesAreShownThoughNobodyLookedWhenTheyDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1000)
		lead := c.boards["node-0"]
		var examinations atomic.Int64
		lead.cfg.Examine = func(context.Context) ([]actor.Member, []actor.StoreServer) {
			examinations.Add(1)
			members := append(make([]actor.Member, 999), actor.Member{Role: "store", Name: "store-7", State: "down", Problem: "no answer"})
			if len(c.nodes) < 1000 {
				members = append(members, actor.Member{Role: "node", Name: "node-999", State: "down", Problem: "no lease"})
			}
			return members, nil
		}
		all := c.nodes
		c.nodes = all[:998]
		c.frozen.Store("node-5", true)
		time.Sleep(time.Hour)

		expect := func(nodes int, want ...string) {
			t.Helper()
			o, _ := c.watch("node-3", time.Minute)
			var names []string
			for _, m := range o.Problems {
				names = append(names, m.Name)
			}
			if !slices.Equal(names, want) || len(o.Nodes) != nodes {
				t.Errorf("the overview has %d nodes, and the problems %v", len(o.Nodes), o.Problems)
			}
		}
		expect(999, "store-7", "node-999", "node-5")
		if n := examinations.Load(); n > 6 {
			t.Errorf("a thousand servers were examined %d times in a minute", n)
		}
		c.nodes = all
		expect(1000, "store-7", "node-5")
	})
}

func TestRefusalsAndRollbacksAreAddedUpAndThenForgotten(t *testing.T) {
	start := time.Unix(1000, 0)
	nodes := make([]Recent, 1000)
	for i := range nodes {
		at := start.Add(time.Duration(i) * time.Millisecond)
		nodes[i].NoteRefusal(actor.NotDelivered, errors.New("an earlier cause"), start)
		nodes[i].NoteRefusal(actor.NotDelivered, fmt.Errorf("cause %d", i), at)
		nodes[i].NoteRollback(actor.Rollback{ID: actor.ID(fmt.Sprint("a", i)), At: at})
	}
	after := func(d time.Duration) actor.Overview {
		reports := make([]Report, len(nodes))
		for i := range nodes {
			nodes[i].AddTo(&reports[i], start.Add(d))
		}
		o, _ := sum(reports, count{})
		return o
	}
	o := after(30 * time.Second)
	if len(o.Refusals) != 1 || o.Refusals[0].Count != 2000 || o.Refusals[0].Detail != "cause 999" {
		t.Errorf("the refusals are %v", o.Refusals)
	}
	if o = after(2 * time.Minute); len(o.Refusals) != 0 || len(o.Rollbacks) != maxRollbacks || o.Rollbacks[0].ID != "a999" {
		t.Errorf("after two minutes there are %v and %v", o.Refusals, o.Rollbacks)
	}
	if o = after(2 * time.Hour); len(o.Rollbacks) != 0 {
		t.Errorf("after two hours there are %v", o.Rollbacks)
	}
}

func TestANodeRemembersOnlyItsLatestWakes(t *testing.T) {
	var r Recent
	r.NoteWake(actor.UID{1}, actor.WakeTimes{From: "remote"})
	for i := range int64(maxWakes) {
		r.NoteWake(actor.UID{2}, actor.WakeTimes{From: "disk", At: time.Unix(i, 0)})
		r.NoteWake(actor.UID{2}, actor.WakeTimes{From: "awake", At: time.Unix(i, 1)})
	}
	latest := r.WakesOf(actor.UID{2})
	if len(r.WakesOf(actor.UID{1})) != 0 || len(latest) != 8 || latest[0].At != time.Unix(maxWakes-1, 0) {
		t.Errorf("the latest wakes are %v", latest)
	}
}

func TestAnOutageIsToldFromASmallFault(t *testing.T) {
	of := func(role string, states ...string) (members []actor.Member) {
		for _, state := range states {
			members = append(members, actor.Member{Role: role, State: state, Problem: strings.TrimPrefix(state, "up")})
		}
		return members
	}
	for _, c := range []struct {
		members []actor.Member
		want    string
	}{
		{slices.Concat(of("registry", "up", "up", "down"), of("store", "up", "up", "up", "down"), of("node", "down")), ""},
		{of("registry", "up", "down", "down"), ""}, // The others are joining, and have no vote yet.
		{of("registry", "down"), "Nothing can be served"},
		{of("store", "up", "up", "full", "down"), "2 of 4 store servers"},
		{of("store", "up", "full", "full", "full"), "The store is full"},
		{[]actor.Member{{Role: "store", Name: actor.FolderStore}}, ""},
		{[]actor.Member{{Role: "store", Name: actor.FolderStore, State: "down", Problem: "it is gone"}}, "The store cannot be used"},
	} {
		if got := outageOf(c.members); !strings.Contains(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("%+v gave %q, want %q", c.members, got, c.want)
		}
	}
}

func TestTheLossOfAllZonesButOneIsAnOutage(t *testing.T) {
	// Each letter is a server's zone, and is a capital if that server is down. A dash is a server with no zone.
	for layout, want := range map[string]bool{"aaaBBB": true, "aaaBC": true, "aaabBB": false, "aabbCC": false, "aaaA": false, "---B": false} {
		var members []actor.Member
		var servers []actor.StoreServer
		for i, letter := range strings.Split(layout, "") {
			zone := strings.ToLower(letter)
			members = append(members, actor.Member{Role: "store", Name: fmt.Sprint(i), Problem: strings.TrimPrefix(letter, zone)})
			servers = append(servers, actor.StoreServer{Name: fmt.Sprint(i), Zone: strings.Trim(zone, "-")})
		}
		if got := outageOfZones(members, servers); (got != "") != want {
			t.Errorf("%s gave %q", layout, got)
		}
	}
}

func TestAWakeIsListedOnceFromWhenTheGuestGetsItsRequest(t *testing.T) {
	var r Recent
	var uid actor.UID
	now := time.Now()
	stays := []actor.TimelineEntry{{Node: "a", Began: now, Wakes: map[string]uint64{"disk": 1}}}
	answered := map[string][]actor.WakeTimes{"a": nil}
	if got := UntimedOn(stays, answered, now); got != nil {
		t.Errorf("a wake that is under way is called untimed on %v", got)
	}
	if UntimedOn(stays, nil, now) == nil || UntimedOn(stays, answered, now.Add(time.Hour)) == nil {
		t.Error("a node that does not answer, or has forgotten, is not named")
	}
	lost := stays[0]
	lost.Ended = now
	if UntimedOn(append([]actor.TimelineEntry{lost}, stays...), map[string][]actor.WakeTimes{"a": {{At: now}}}, now) == nil {
		t.Error("one wake has passed for those of two stays")
	}
	for range maxWakes + 1 {
		r.NoteWake(actor.UID{1}, actor.WakeTimes{At: now, From: "disk"})
	}
	for _, inGuest := range []float64{0, 15_000} {
		r.NoteWake(uid, actor.WakeTimes{At: now, From: "disk", Actor: inGuest})
		r.NoteWake(actor.UID{1}, actor.WakeTimes{At: now, From: "disk"})
		if got := r.WakesOf(uid); len(got) != 1 || got[0].Actor != inGuest {
			t.Errorf("after %v ms in the guest, the wakes are %+v", inGuest, got)
		}
	}
}
