package test

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"

	nouns "github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/test/rig"
)

// Two of the three copies of a template's pack, and of the wrapped key, get other bytes and a good checksum.
func TestAForgedCopyIsMended(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	r := ownCluster(t, localcluster.Options{Nodes: 3, Workers: 1, Args: []string{"--hurry", "--node-memory", "1GiB"}})
	secret, err := os.ReadFile(localcluster.SecretPath(r.Options.Dir))
	rig.Check(t, err)
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	rig.Check(t, err)
	reg, err := registry.Connect(ctx, []string{r.Info().Role(localcluster.RoleRegistry)[0].Addr}, keys, "", nil)
	rig.Check(t, err)
	defer reg.Close()
	template, err := reg.Templates().Get(ctx, r.template(t, probe))
	rig.Check(t, err)
	st := roster.Open(keys, roster.Newest(r.Info().Role(localcluster.RoleNode)[0].Dir), slog.New(slog.DiscardHandler))
	defer st.Close()
	var objects []store.Object
	poll.Eventually(t, func() (err error) {
		objects, err = st.Objects(ctx)
		return err
	})
	wrappedKey := objects[slices.IndexFunc(objects, func(o store.Object) bool { return o.Kind == store.KindKey })]

	for _, id := range []nouns.PackID{template.Root.Pack, wrappedKey.ID()} {
		holders := st.Servers().Order(seaweed.GroupOfPack(id))[:replica.Copies]
		var sound []byte
		poll.Eventually(t, func() (err error) {
			sound, err = holders[2].Get(ctx, id, 0, -1)
			return err
		})
		forged := bytes.Clone(sound[:len(sound)-16])
		forged[70]++
		sum := pack.Sum(forged)
		forged = append(forged, sum[:]...)
		for _, server := range holders[:2] {
			poll.Eventually(t, func() error { return server.Put(ctx, id, forged) })
		}
		for _, server := range holders {
			poll.Eventually(t, func() error {
				if data, err := server.Get(ctx, id, 0, -1); err != nil || bytes.Equal(data, forged) {
					return fmt.Errorf("%s has no true copy of %s: %v", server.Name, id, err)
				}
				return nil
			})
		}
	}
}
