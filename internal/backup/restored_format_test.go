package backup

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestARestoredStoreHasTheFormatOfItsBackup(t *testing.T) {
	t.Parallel()
	const aloneVar = "TORPOR_TEST_ALONE"
	if os.Getenv(aloneVar) == "" { // Any other test may have raised this process's format.
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), aloneVar+"=1")
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	secret, err := trust.New(trust.NewSecret())
	Must(t, err)
	keys := func(_ context.Context, each func(kv.Change) error) error {
		return each(kv.Change{Key: schema.FormatKey, Value: []byte(strconv.Itoa(actor.Format))})
	}
	from, to := newFolder(t), newFolder(t)
	c := newCopier(from, to, new(pack.Key), new(Progress))
	Must(t, c.complete(t.Context(), from, to, secret, Summary{Cluster: "ours", Generation: 1, Revision: 1}, keys))
	if has, err := store.HasObject(t.Context(), to, store.Object{Kind: store.KindFormat, Number: actor.Format}); !has {
		t.Errorf("the store is not marked with the backup's format: %v", err)
	}
}
