package nodelog_test

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/nodelogtest"
)

func TestAKeeperThatTakesOverAFolderSealsTheOneBefore(t *testing.T) {
	t.Parallel()
	set := nodelogtest.Start(t, 0, 1)
	store := t.TempDir()
	start := func() *nodelog.Client {
		place, stop, err := nodelog.HostInFolder(store, set.Keys.TLS(), slog.New(slog.DiscardHandler))
		must(t, err)
		t.Cleanup(stop)
		cfg := set.Config("node")
		cfg.Cluster = func() nodelog.Cluster {
			return nodelog.Cluster{Keepers: []nodelog.Place{place}, Anchors: set.Cluster().Anchors, Lone: true}
		}
		return nodelog.NewClient(cfg)
	}
	frozen := start()
	checker, appender := open(t, frozen), open(t, frozen)
	write(t, appender, "entry")

	rebuild := start()
	if err := nodelog.Wait(t.Context(), checker.Check()); !errors.Is(err, nodelog.ErrSealed) {
		t.Errorf("a check by the node that was superseded: %v", err)
	}
	if nodelog.Wait(t.Context(), appender.Append([]byte("late"))) == nil {
		t.Error("the node that was superseded has appended")
	}
	if entries, err := rebuild.Seal(t.Context(), appender.Log(), nodelog.Proof{Rebuild: true}); len(entries) == 0 {
		t.Errorf("the rebuild found %q: %v", entries, err)
	}
}
