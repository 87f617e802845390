package upkeep

import (
	"errors"
	"math/bits"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/repair"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

func TestADeadServerWithTheLastCopyIsKeptUntilItReturns(t *testing.T) {
	t.Parallel()
	r := newRig(t, 5, 0)
	r.addActors(2)
	id := r.packs()[0]
	holders := r.holders(id)
	last := holders[0]
	last.Kill()
	for _, s := range holders[1:] {
		_, err := s.Delete(t.Context(), id)
		must(t, err)
	}
	var refused atomic.Bool
	warden := r.warden(r.startNodes(1))
	warden.RemoveAfter = time.Nanosecond
	warden.Tell = func(news string) {
		if strings.Contains(news, "may have the last copy") && strings.Contains(news, "a00000") {
			refused.Store(true)
		}
	}
	r.background(warden.Run)
	eventually(t, func() error {
		wasRefused := refused.Load()
		if err := r.read(id); errors.Is(err, store.ErrNotFound) {
			t.Fatal("the pack is said not to exist")
		}
		if e := r.entry(last.Name); e.Name == "" || e.Relieved {
			t.Fatalf("the server's entry is %+v", e)
		}
		if !wasRefused {
			return errors.New("no proof has failed")
		}
		return nil
	})
	last.Start()
	r.await("back", last)
	r.awaitWhole()
}

// The node that abandons a server may be the only one that cannot reach it.
func TestNoNewPackNeedsAnAbandonedServerThatItsWriterStillReaches(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4, 0)
	id := storetest.NewID()
	cutOff := r.Order(r.st, id.Owner)[0]
	must(t, r.reg.Stores().Abandon(t.Context(), cutOff.Name, time.Now(), replica.Copies))
	if stays, err := r.reg.Stores().Stay(t.Context(), []actor.StoreServer{cutOff.StoreServer}); stays || err != nil {
		t.Errorf("a writer with an old list may count a copy there: %v", err)
	}
	must(t, r.st.Put(t.Context(), id, storetest.Pack(id, 1000)))
	if others := slices.DeleteFunc(r.holders(id), func(s *storetest.Server) bool { return s == cutOff }); len(others) != replica.Copies {
		t.Errorf("the other copies are on %v", storetest.Names(others))
	}
}

// listOf returns servers a, b, c and so on, in these zones.
func listOf(zones ...string) (list []actor.StoreServer) {
	for i, zone := range zones {
		name := string(rune('a' + i))
		list = append(list, actor.StoreServer{Name: name, Addr: name, Machine: name, Zone: zone})
	}
	return list
}

func TestWhichDeadServersTheWardenRetires(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	member := registrytest.Start(t)
	reg := member.Connect(t)
	w := Warden{Cluster: Cluster{Registry: reg}, Log: quiet, Every: time.Second, AbandonAfter: time.Minute, RemoveAfter: time.Hour}
	w.Census = &repair.Census{Store: replica.New(member.Keys, "", quiet)}
	defer w.Census.Store.Close()
	holder := actor.Holder{Node: "node", Boot: 1}
	_, err := reg.Nodes().Join(ctx, actor.Node{Holder: holder}, time.Minute)
	must(t, err)
	key, err := reg.NodeLogs().Own(ctx, holder)
	must(t, err)
	must(t, reg.NodeLogs().Name(ctx, key, &nodelog.Log{Keepers: []nodelog.Place{{Name: "e"}}}))

	now := time.Now().Unix()
	for _, c := range []struct {
		name, zones, down string
		pings             int
		was               actor.StoreServer // was is the retirement of the servers that are down, or of server a if none is.
		retiring, due     string
	}{
		{name: "one is dead", zones: "xyzxy", down: "a", pings: 61, retiring: "a"},
		{name: "one reboots", zones: "xyzxy", down: "a", pings: 60},
		{name: "the second zone is dead", zones: "xyyyy", down: "a", pings: 61},
		{name: "one returns", zones: "xyzxy", was: actor.StoreServer{Retiring: true, Abandoned: 1, Relieved: true}},
		{name: "an operator retires one", zones: "xyzxy", was: actor.StoreServer{Retiring: true}, retiring: "a"},
		{"one is abandoned", "xyzxy", "a", 61, actor.StoreServer{Retiring: true, Abandoned: now}, "a", "a"},
		{"one was lately relieved", "xyzxy", "a", 61, actor.StoreServer{Retiring: true, Abandoned: now, Relieved: true}, "a", ""},
		{"one was relieved long ago", "xyzxy", "a", 61, actor.StoreServer{Retiring: true, Abandoned: 1, Relieved: true}, "a", "a"},
		{"a log names it", "xyzxy", "e", 61, actor.StoreServer{Retiring: true, Abandoned: 1, Relieved: true}, "e", ""},
		{name: "half seem dead", zones: "xyzxyz", down: "abc", pings: 61},
	} {
		list := listOf(strings.Split(c.zones, "")...)
		failed := map[string]int{}
		for i, s := range list {
			if strings.Contains(c.down, s.Name) || c.down == "" && i == 0 {
				failed[s.Name] = c.pings
				list[i] = s.WithRetirementOf(c.was)
			}
			must(t, reg.Stores().Put(ctx, list[i]))
		}
		var retiring, due string
		for _, s := range w.judge(ctx, replica.Unconnected(list), failed) {
			due += s.Name
		}
		list, err := reg.Stores().List(ctx)
		must(t, err)
		for _, s := range list {
			if s.Retiring || s.Relieved {
				retiring += s.Name
			}
		}
		if retiring != c.retiring || due != c.due {
			t.Errorf("%s: %q are retiring and %q are due, and not %q and %q", c.name, retiring, due, c.retiring, c.due)
		}
	}
}

func TestARetirementCoversOnlyItsServersGroups(t *testing.T) {
	t.Parallel()
	list := listOf(make([]string, 18)...)
	all := replica.Unconnected(list)
	leaving := list[0].WithRetirementOf(actor.StoreServer{Retiring: true})
	groups := (&Retirement{Servers: []actor.StoreServer{leaving}}).groupsAmong(all[1:])
	covered := 0
	for i, some := range groups {
		covered += bits.OnesCount8(some)
		if slices.Contains(all.First(seaweed.Group(8*i)), all[0]) && some&1 == 0 {
			t.Fatalf("group %d belongs on the server, and is left out", 8*i)
		}
	}
	if share := float64(covered) / (1 << 16); share < 0.3 || share > 0.37 {
		t.Errorf("the proof covers %.2f of the groups, and the server is among the first six of a third", share)
	}
}

// Only a server that fails its pings is abandoned.
func TestAServerWithADeadDiskFailsTheWardensPing(t *testing.T) {
	t.Parallel()
	cluster, disk := storetest.NewCluster(t, 0), storetest.NewDisk(t)
	s := cluster.Add(disk.Dir)
	s.Start()
	disk.CutPower()
	id := storetest.NewID()
	if s.Put(t.Context(), id, storetest.Pack(id, 1000)) == nil {
		t.Fatal("a dead disk has taken a pack")
	}
	var err error
	if ping(t.Context(), cluster.Store("").Servers(), nil)[s.Name] == 0 {
		err = errors.New("the server passes for sound")
	}
	knownbug.Expect(t, "KD-32", err)
}
