package enroll

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAnEmptyServerAtAListedAddressLeavesAMarkThatNodesSee(t *testing.T) {
	member := registrytest.Start(t)
	for _, s := range []actor.StoreServer{
		{Name: "b1", Addr: "one:1"}, {Name: "b2", Addr: "two:1"}, {Name: "b3", Addr: "three:1"},
		{Name: "a1", Addr: "one:1"}, {Name: "c2", Addr: "two:1"},
	} {
		if err := Store(t.Context(), s, t.TempDir(), true, []string{member.Addr()}, member.Keys, slog.New(slog.DiscardHandler)); err != nil {
			t.Fatal(err)
		}
	}
	servers, err := member.Connect(t).Stores().List(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	var filling []string
	for _, s := range servers {
		if s.Filling != "" {
			filling = append(filling, s.Name)
		}
	}
	if want := []string{"a1", "b2"}; !slices.Equal(filling, want) {
		t.Errorf("%q are filling, and not %q", filling, want)
	}
}

func TestAnEmptyServerTakesTheNameOfNoneThatRuns(t *testing.T) {
	cluster := storetest.NewCluster(t, 1)
	inner, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: cluster.Keys})
	storetest.Must(t, err)
	defer inner.Close()
	reg := registrytest.Server{Member: inner, Keys: cluster.Keys}.Connect(t)
	first := cluster.Servers[0]
	storetest.Must(t, reg.Stores().Put(t.Context(), first.StoreServer))
	second, dir := actor.StoreServer{Name: first.Name, Addr: "second:1"}, t.TempDir()
	enrol := func() (listedAt string, refusal error) {
		refusal = Store(t.Context(), second, dir, true, []string{inner.Addr()}, cluster.Keys, slog.New(slog.DiscardHandler))
		servers, err := reg.Stores().List(t.Context())
		storetest.Must(t, err)
		return servers[0].Addr, refusal
	}
	if addr, err := enrol(); err == nil || addr != first.Addr {
		t.Errorf("while the first server runs, the name is listed at %s: %v", addr, err)
	}
	first.Kill()
	if addr, err := enrol(); err != nil || addr != second.Addr {
		t.Errorf("once the first server is lost, the name is listed at %s: %v", addr, err)
	}
}

// Each enrolment races with an operator who begins and cancels the server's retirement.
func TestAnEnrolmentUndoesNoChangeOfARetirement(t *testing.T) {
	member := registrytest.Start(t)
	reg, dir := member.Connect(t), t.TempDir()
	enrol := func(port int) error {
		s := actor.StoreServer{Name: "s", Addr: fmt.Sprint("one:", port)}
		return Store(t.Context(), s, dir, true, []string{member.Addr()}, member.Keys, slog.New(slog.DiscardHandler))
	}
	if err := enrol(0); err != nil {
		t.Fatal(err)
	}
	retiring := false
	for port := 1; port <= 100; port++ {
		retiring = !retiring
		enrolled := make(chan error)
		go func() { enrolled <- enrol(port) }()
		time.Sleep(time.Duration(port) * 100 * time.Microsecond)
		err := errors.Join(reg.Stores().MarkRetiring(t.Context(), "s", retiring, 0), <-enrolled)
		servers, listErr := reg.Stores().List(t.Context())
		if err != nil || listErr != nil || servers[0].Retiring != retiring {
			t.Fatalf("the mark was set to %v, and the servers are %+v: %v, %v", retiring, servers, err, listErr)
		}
	}
}

func TestOnlyAServerThatTheJoinFileNamesIsAddedToTheCluster(t *testing.T) {
	t.Parallel()
	member := registrytest.Start(t)
	reg := member.Connect(t)
	s := actor.StoreServer{Name: "s1", Addr: "one:1"}
	enrol := func(named bool) error {
		return Store(t.Context(), s, t.TempDir(), named, []string{member.Addr()}, member.Keys, slog.New(slog.DiscardHandler))
	}
	refusal := enrol(false)
	if listed, err := reg.Stores().List(t.Context()); refusal == nil || err != nil || len(listed) > 0 {
		t.Fatalf("the enrolment gave %v, and the registry lists %v: %v", refusal, listed, err)
	}
	storetest.Must(t, enrol(true))
	// A cluster from before join files can still replace a listed server's disk.
	storetest.Must(t, enrol(false))
}
