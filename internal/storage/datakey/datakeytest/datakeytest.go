// Package datakeytest lets a system test read the data key of a cluster that runs on this machine.
package datakeytest

import (
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// Of reads the key from the cluster's store, with the cluster's secret.
func Of(t testing.TB, c *localcluster.Running) *pack.Key {
	t.Helper()
	secret, err := os.ReadFile(localcluster.SecretPath(c.Dir()))
	storetest.Must(t, err)
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	storetest.Must(t, err)

	var st store.ObjectStore
	info := c.Info()
	if servers := roster.Newest(info.Role(localcluster.RoleNode)[0].Dir); len(servers) > 0 {
		copies := roster.Open(keys, servers, slog.New(slog.DiscardHandler))
		defer copies.Close()
		st = copies
	} else {
		st, err = store.Open(t.Context(), info.StoreDirs()[0])
		storetest.Must(t, err)
	}
	key, err := datakey.Load(t.Context(), st, keys)
	storetest.Must(t, err)
	return key
}
