package daemon

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// checkNotReadyAfter starts an idle node on a store, and checks that the operator learns of a fault before any save has failed.
func checkNotReadyAfter(t *testing.T, location string, fault func()) {
	etcd := registrytest.Start(t)
	d, err := startJoined(t, "one", etcd.Addr(), etcd.Keys, location, founding(t), func(d *daemon) { d.self.Machine = "m" })
	storetest.Must(t, err)
	storetest.Eventually(t, func() error { // The node's router learns of it a moment after its start.
		_, _, err := d.mayStop(t.Context(), "m", "")
		return err
	})
	objection := func() error {
		_, obstacles, err := d.mayStop(t.Context(), "m", "")
		storetest.Must(t, err)
		if all := strings.Join(obstacles, "; "); strings.Contains(all, "takes no saves") {
			return errors.New(all)
		}
		return nil
	}
	storetest.Eventually(t, objection)
	fault()
	if objection() == nil {
		t.Error("the store is no obstacle to a stop")
	}
	members, err := d.membersAndStore(t.Context())
	storetest.Must(t, err)
	if !slices.ContainsFunc(members, func(m actor.Member) bool { return m.Role == "store" && m.Problem != "" }) {
		t.Errorf("the store has no problem in %v", members)
	}
}

func TestAClusterIsNotReadyWhileItsBucketRefuses(t *testing.T) {
	for _, setting := range storetest.BucketEnv {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	bucket := storetest.NewBucket(t)
	defer bucket.SetFront(nil)
	checkNotReadyAfter(t, bucket.URL, func() {
		bucket.SetFront(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			storetest.Refuse(w, http.StatusForbidden, "AccessDenied")
		})
	})
}

func TestAClusterIsNotReadyWhileItsFolderRefuses(t *testing.T) {
	dir := filepath.Join(storetest.NewDisk(t).Dir, "store")
	checkNotReadyAfter(t, dir, func() { storetest.RefuseWrites(t, filepath.Join(dir, "tmp")) })
}

// stallingStore is a store whose probe lasts until its caller has given up.
type stallingStore struct {
	store.Store
	giveUp context.CancelFunc
}

func (s stallingStore) Probe(ctx context.Context) error {
	s.giveUp()
	return ctx.Err()
}

func TestACallerWhoseTimeRunsOutInAProbeIsToldOfTheStore(t *testing.T) {
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	d := &daemon{store: stallingStore{giveUp: giveUp}, registry: registrytest.Start(t).Connect(t)}
	_, err := d.withStoreRefusal(ctx, nil)
	if _, ok := errors.AsType[actor.StoreWait](err); !ok {
		t.Errorf("the error is %v", err)
	}
}
