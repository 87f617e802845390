package backup

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

type away struct{ store.Store }

func (away) Read(context.Context, actor.PackID, int, int, func([]byte) error) ([]byte, error) {
	return nil, errors.New("the service is away")
}

func TestABackupGoesOnWithoutTheColdTier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		c := Source{Packs: away{}}.copierTo(Destination{}, new(Progress))
		for i := range uint32(10) {
			Must(t, c.copyPacks(t.Context(), fmt.Sprint("actor ", i), []actor.PackID{{N: actor.FirstColdPack + i}}))
		}
		if named := c.takeDamage(); len(named) != 10 || time.Since(began) > 2*retryFor {
			t.Errorf("after %v the backup names %v", time.Since(began), named)
		}
		if c.copyPacks(t.Context(), "a hot actor", []actor.PackID{{}}) == nil {
			t.Error("a backup has gone on without the store itself")
		}
	})
}
