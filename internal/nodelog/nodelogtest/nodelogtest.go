// Package nodelogtest runs real keepers in a test's own process, and strikes them.
package nodelogtest

import (
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/keeper"
)

// Set is a cluster's keepers and anchors.
type Set struct {
	Keys    *trust.Keys
	Keepers []*Keeper // Keepers are named store-0, store-1 and so on, and each has a machine of its own.
	Anchors []*Keeper // Anchors are named registry-0, registry-1 and so on.
}

// Start starts keepers and anchors, until the test ends. A set with one keeper is that of a lone node.
func Start(t testing.TB, keepers, anchors int) *Set {
	t.Helper()
	keys, err := trust.New(trust.NewSecret())
	if err != nil {
		t.Fatal(err)
	}
	start := func(name string, anchor bool) *Keeper {
		k := &Keeper{t: t, keys: keys, Name: name, Dir: filepath.Join(t.TempDir(), "keeper"), anchor: anchor}
		k.Restart()
		t.Cleanup(k.Kill)
		return k
	}
	s := &Set{Keys: keys}
	for i := range keepers {
		s.Keepers = append(s.Keepers, start(fmt.Sprint("store-", i), false))
	}
	for i := range anchors {
		s.Anchors = append(s.Anchors, start(fmt.Sprint("registry-", i), true))
	}
	return s
}

// All returns the keepers, and then the anchors.
func (s *Set) All() []*Keeper { return slices.Concat(s.Keepers, s.Anchors) }

// Cluster lists all places, whether or not their keepers run.
func (s *Set) Cluster() nodelog.Cluster {
	cluster := nodelog.Cluster{Lone: len(s.Keepers) == 1}
	for _, k := range s.Keepers {
		cluster.Keepers = append(cluster.Keepers, k.place())
	}
	for _, k := range s.Anchors {
		cluster.Anchors = append(cluster.Anchors, k.place())
	}
	return cluster
}

// Config returns the configuration of a node's client.
func (s *Set) Config(node string) nodelog.Config {
	return nodelog.Config{
		Node:    node,
		Machine: node,
		TLS:     s.Keys.TLS(),
		Cluster: s.Cluster,
		Logger:  slog.New(slog.DiscardHandler),
	}
}

// Client returns a node's client.
func (s *Set) Client(node string) *nodelog.Client { return nodelog.NewClient(s.Config(node)) }

// Keeper is a keeper or an anchor. Only one goroutine at a time may strike it.
type Keeper struct {
	Name, Dir string

	t      testing.TB
	keys   *trust.Keys
	anchor bool
	keeper *keeper.Keeper
	stop   func()

	mu     sync.Mutex
	addr   string
	thawed chan struct{} // thawed is nil unless the keeper is frozen.
}

func (k *Keeper) place() nodelog.Place {
	k.mu.Lock()
	defer k.mu.Unlock()
	return nodelog.Place{Name: k.Name, Addr: k.addr, Machine: k.Name}
}

func (k *Keeper) must(err error) {
	k.t.Helper()
	if err != nil {
		k.t.Fatalf("%s: %v", k.Name, err)
	}
}

// Logs returns how many logs the keeper has.
func (k *Keeper) Logs() int { return k.keeper.Logs() }

// Kill stops the keeper, if it runs.
func (k *Keeper) Kill() {
	if k.stop != nil {
		k.stop()
		k.stop = nil
	}
	k.Thaw()
}

// Restart kills the keeper, and starts it on what its folder has. It gets a new port, since another test may have taken the old one.
func (k *Keeper) Restart() {
	k.t.Helper()
	k.Kill()
	k.keeper = keeper.Start(keeper.Config{
		Name:      k.Name,
		Anchor:    k.anchor,
		Dir:       k.Dir,
		Log:       slog.New(slog.DiscardHandler),
		IdleAfter: time.Nanosecond,
	})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	k.must(err)
	k.stop = nodelog.Host(k.keeper, freezingListener{Listener: l, keeper: k}, k.keys.TLS())
	k.mu.Lock()
	defer k.mu.Unlock()
	k.addr = l.Addr().String()
}

// Snapshot copies the keeper's disk. putBack restarts the keeper on that copy.
func (k *Keeper) Snapshot() (putBack func()) {
	k.t.Helper()
	old := k.t.TempDir()
	k.must(os.CopyFS(old, os.DirFS(k.Dir)))
	return func() {
		k.t.Helper()
		k.Kill()
		k.must(os.RemoveAll(k.Dir))
		k.must(os.CopyFS(k.Dir, os.DirFS(old)))
		k.Restart()
	}
}

// Wipe restarts the keeper on an empty disk.
func (k *Keeper) Wipe() {
	k.t.Helper()
	k.Kill()
	k.must(os.RemoveAll(k.Dir))
	k.Restart()
}
