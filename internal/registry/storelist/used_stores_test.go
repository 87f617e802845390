package storelist_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

func TestAServerThatHasMovedReplacesItsAnnouncement(t *testing.T) {
	t.Parallel()
	member := registrytest.Start(t)
	reg := member.Connect(t)
	announce := func(s actor.StoreServer) {
		ctx, cancel := context.WithCancel(t.Context())
		var announcer sync.WaitGroup
		defer announcer.Wait()
		defer cancel()
		announcer.Go(func() {
			_ = storelist.KeepAnnouncing(ctx, []string{member.Addr()}, member.Keys, s, func() bool { return true })
		})
		storetest.Eventually(t, func() error {
			announced, err := reg.Stores().Announced(ctx)
			if err == nil && !slices.Equal(announced, []actor.StoreServer{s}) {
				return fmt.Errorf("the announced servers are %v, want %v", announced, s)
			}
			return err
		})
	}
	announce(actor.StoreServer{Name: "s1", Addr: "127.0.0.1:7440"})
	announce(actor.StoreServer{Name: "s1", Addr: "127.0.0.2:7440"})
}
