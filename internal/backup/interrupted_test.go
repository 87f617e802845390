package backup

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

var errKilled = errors.New("the process has been killed")

// killedAfterSnapshot stores a snapshot of the catalog, and says that it has failed.
type killedAfterSnapshot struct{ store.Scanner }

func (s killedAfterSnapshot) Put(ctx context.Context, id actor.PackID, data []byte) error {
	err := s.Scanner.Put(ctx, id, data)
	if err == nil && store.ObjectIn(id).Kind == store.KindSnapshot {
		return errKilled
	}
	return err
}

func TestARestoreThatIsKilledBeforeItsLastWriteCanBeRunAgain(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	d, to := newDestination(t), newFolder(t)
	s := addBackup(t, d)
	_, err := d.Restore(ctx, s, to, new(Progress))
	Must(t, err)
	rebuild := catalog.Rebuild{
		Catalog:     catalog.Catalog{Store: killedAfterSnapshot{to}, Key: d.Key},
		Registry:    registrytest.StartApart(t).Connect(t),
		Log:         Log(t),
		InquiryWait: time.Nanosecond,
	}
	if _, err := rebuild.Run(ctx); !errors.Is(err, errKilled) {
		t.Fatalf("the rebuild gave %v", err)
	}
	_, err = d.Restore(ctx, s, to, new(Progress))
	knownbug.Expect(t, "OPT-4", err)
}
