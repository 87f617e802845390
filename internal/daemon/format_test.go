package daemon

import (
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// NEW-115.
func TestANodeStaysOutOfAClusterWithALaterFormat(t *testing.T) {
	etcd := registrytest.Start(t)
	_, err := etcd.Connect(t).Agree(t.Context(), "checkpoint-format", strconv.Itoa(pack.Version+1))
	storetest.Must(t, err)
	d := newDaemon(t.Context(), Config{
		Name:            "node",
		Dir:             t.TempDir(),
		Keys:            etcd.Keys,
		Listen:          "127.0.0.1:0",
		PeerListen:      "127.0.0.1:0",
		Registry:        []string{etcd.Addr()},
		Store:           t.TempDir(),
		StandIn:         storing(new(nodetest.Runtime)),
		Workers:         1,
		Memory:          1 << 30,
		CheckpointEvery: time.Hour,
		Lease:           time.Minute,
		Log:             slog.New(slog.DiscardHandler),
	})
	found(t, d)
	defer func() {
		d.end()
		_ = d.cleanUp()
	}()
	if err := d.start(t.Context()); err == nil || !strings.Contains(err.Error(), "start the newer Torpor") {
		t.Errorf("the node's start gave %v", err)
	}
}
