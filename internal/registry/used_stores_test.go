package registry_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// NEW-398. The first node has put its proposal on a server, and has died. That server then gets another address.
func TestAServerThatHasMovedIsNotMissedAtItsOldAddress(t *testing.T) {
	keys := registrytest.Start(t).Keys
	member, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: keys})
	storetest.Must(t, err)
	t.Cleanup(func() { _ = member.Close() })
	reg := registrytest.Server{Member: member, Keys: keys}.Connect(t)
	announceUntil := func(s actor.StoreServer, want ...string) {
		ctx, cancel := context.WithCancel(t.Context())
		var announcer sync.WaitGroup
		defer announcer.Wait()
		defer cancel()
		announcer.Go(func() {
			_ = registry.KeepAnnouncing(ctx, []string{member.Addr()}, keys, s, func() bool { return true })
		})
		storetest.Eventually(t, func() error {
			unlisted, err := reg.UnlistedStores(ctx)
			if err == nil && !slices.Equal(unlisted, want) {
				return fmt.Errorf("the unlisted servers are %q, want %q", unlisted, want)
			}
			return err
		})
	}

	moved := actor.StoreServer{Name: "s1", Addr: "127.0.0.2:7440", Machine: "m1"}
	storetest.Must(t, reg.PutStore(t.Context(), moved))
	// The name alone proves nothing, since a server with an empty folder may have taken it.
	announceUntil(actor.StoreServer{Name: "s1", Addr: "127.0.0.1:7440"}, "s1 at 127.0.0.1:7440")
	announceUntil(moved)
}
