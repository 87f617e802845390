package daemon

import (
	"errors"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestANodeStaysOutOfAClusterWithALaterFormat(t *testing.T) {
	etcd := registrytest.Start(t)
	_, err := etcd.Connect(t).Agree(t.Context(), "checkpoint-format", strconv.Itoa(pack.Version+1))
	storetest.Must(t, err)
	storeDir := t.TempDir()
	d := newDaemon(t.Context(), Config{
		Name:            "node",
		Dir:             t.TempDir(),
		Keys:            etcd.Keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{etcd.Addr()},
		Store:           storeDir,
		StandIn:         storing(new(nodetest.Runtime)),
		Workers:         1,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.DiscardHandler),
	})
	defer func() {
		d.end()
		_ = d.cleanUp()
	}()
	if err := d.start(t.Context()); err == nil || !strings.Contains(err.Error(), "start the newer Torpor") {
		t.Errorf("the node's start gave %v", err)
	}
	if made, err := os.ReadDir(storeDir); len(made) > 0 || err != nil {
		t.Errorf("the node has made %v in the store: %v", made, err)
	}
	if key, err := etcd.Connect(t).Agreed(t.Context(), "pack-key"); key != "" || err != nil {
		t.Errorf("the node has given the registry the key %q: %v", key, err)
	}
}

// onWrite is a log's output that calls a function with each line.
type onWrite func(line string)

func (f onWrite) Write(line []byte) (int, error) {
	f(string(line))
	return len(line), nil
}

func TestALoneRouterWaitsUntilItCanWriteTheClustersFormat(t *testing.T) {
	etcd := registrytest.Start(t)
	reg := etcd.Connect(t)
	_, err := reg.Agree(t.Context(), "checkpoint-format", strconv.Itoa(actor.PreviousFormat-1))
	storetest.Must(t, err)
	storeDir := t.TempDir()
	folder, err := store.NewFolder(storeDir)
	storetest.Must(t, err)
	defer folder.Close()
	_, err = datakey.LoadOrCreate(t.Context(), folder, etcd.Keys, reg, storetest.Log(t))
	storetest.Must(t, err)

	var hasWaited atomic.Bool
	log := slog.New(slog.NewTextHandler(onWrite(func(line string) {
		if strings.Contains(line, "waits until a node") && !hasWaited.Swap(true) {
			if _, err := reg.RaiseFormat(t.Context(), "node"); err != nil {
				t.Error(err)
			}
		}
	}), nil))
	errListens := errors.New("the router would now serve")
	cfg := Config{Name: "router", Keys: etcd.Keys, Registry: []string{etcd.Addr()}, Store: storeDir, Lease: time.Minute, Log: log}
	err = RunRouter(t.Context(), cfg, Succession{Listen: func(string) (net.Listener, error) { return nil, errListens }})
	if !errors.Is(err, errListens) || !hasWaited.Load() {
		t.Errorf("the router gave %v, and whether it had waited is %v", err, hasWaited.Load())
	}
}
