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

// unusedRegistry starts a registry on which no node has started. announceUntil announces a server until the unlisted ones are as wanted.
func unusedRegistry(t *testing.T) (reg *registry.Registry, announceUntil func(s actor.StoreServer, want ...string)) {
	keys := registrytest.Start(t).Keys
	member, err := server.Start(t.Context(), server.Config{Dir: t.TempDir(), Keys: keys})
	storetest.Must(t, err)
	t.Cleanup(func() { _ = member.Close() })
	reg = registrytest.Server{Member: member, Keys: keys}.Connect(t)
	return reg, func(s actor.StoreServer, want ...string) {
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
}

// NEW-398. The first node has put its proposal on a server, and has died. That server then gets another address.
func TestAServerThatHasMovedIsNotMissedAtItsOldAddress(t *testing.T) {
	reg, announceUntil := unusedRegistry(t)
	moved := actor.StoreServer{Name: "s1", Addr: "127.0.0.2:7440", Machine: "m1"}
	storetest.Must(t, reg.PutStore(t.Context(), moved))
	// The name alone proves nothing, since a server with an empty folder may have taken it.
	announceUntil(actor.StoreServer{Name: "s1", Addr: "127.0.0.1:7440"}, "s1 at 127.0.0.1:7440")
	announceUntil(moved)
}

// NEW-496. As above, but the server is then retired, or is emptied as well as moved. So it makes no announcement in its old one's place.
func TestAServerThatTheRegistryHasLetGoIsNotMissed(t *testing.T) {
	reg, announceUntil := unusedRegistry(t)
	retired := actor.StoreServer{Name: "s1", Addr: "127.0.0.1:7440", Retiring: true}
	emptied := actor.StoreServer{Name: "s2", Addr: "127.0.0.2:7440"}
	for _, s := range []actor.StoreServer{retired, emptied} {
		announceUntil(s, s.Name+" at "+s.Addr)
		storetest.Must(t, reg.PutStore(t.Context(), s))
	}
	storetest.Must(t, reg.RemoveStore(t.Context(), retired))
	emptied.Addr = "127.0.0.3:7440"
	storetest.Must(t, reg.PutStore(t.Context(), emptied))
	if unlisted, err := reg.UnlistedStores(t.Context()); err != nil || len(unlisted) > 0 {
		t.Fatalf("the unlisted servers are %q, with the error %v", unlisted, err)
	}
	// A server of the same name that the registry has never listed still counts.
	announceUntil(actor.StoreServer{Name: "s1", Addr: "127.0.0.4:7440"}, "s1 at 127.0.0.4:7440")
}
