package daemon

import (
	"log/slog"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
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
