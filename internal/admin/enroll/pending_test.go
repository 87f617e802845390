package enroll

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	. "github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// enrolAndAnnounce does what `torpor store` does beside SeaweedFS, and returns the server's folder.
func enrolAndAnnounce(t *testing.T, member registrytest.Server) (dir string) {
	s := actor.StoreServer{Name: "s1", Addr: "one:1", Dir: t.TempDir()}
	join := []string{member.Addr()}
	Must(t, Store(t.Context(), s, s.Dir, true, join, member.Keys, slog.New(slog.DiscardHandler)))
	input, feed := io.Pipe()
	var running sync.WaitGroup
	running.Go(func() { _ = RunAnnouncer(context.Background(), input, func(string) {}) })
	t.Cleanup(running.Wait)
	t.Cleanup(func() { feed.Close() })
	Must(t, json.NewEncoder(feed).Encode(orders{Server: s, Join: join, Secret: member.Keys.Secret()}))
	return s.Dir
}

func awaitSettled(t *testing.T, dir string) {
	Eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(dir, "enrolment-pending")); err == nil {
			return errors.New("the enrolment is pending")
		}
		return nil
	})
}

// There is no catalog yet, so no rebuild could list the server.
func TestAServerEnrolsAgainIfTheRegistryIsLostBeforeAnyNodeHasStarted(t *testing.T) {
	t.Parallel()
	member := registrytest.StartApart(t)
	enrolAndAnnounce(t, member)
	member.Restart(t, func(dir string) { Must(t, os.RemoveAll(dir)) })
	reg := member.Connect(t)
	Eventually(t, func() error {
		if servers, err := reg.Stores().List(t.Context()); len(servers) == 0 {
			return errors.Join(errors.New("no server is listed"), err)
		}
		return nil
	})
}

func TestARetirementEndsAPendingEnrolment(t *testing.T) {
	t.Parallel()
	member := registrytest.Start(t)
	dir := enrolAndAnnounce(t, member)
	reg := member.Connect(t)
	Must(t, reg.Stores().MarkRetiring(t.Context(), "s1", true, 0))
	listed, err := reg.Stores().List(t.Context())
	Must(t, err)
	Must(t, reg.Stores().Remove(t.Context(), listed[0]))
	awaitSettled(t, dir)
	if servers, err := reg.Stores().List(t.Context()); len(servers) > 0 || err != nil {
		t.Errorf("the servers are %v, %v", servers, err)
	}
}

func TestTheCatalogEndsAPendingEnrolment(t *testing.T) {
	t.Parallel()
	member := registrytest.Start(t)
	dir := enrolAndAnnounce(t, member)
	member.StartCatalog(t)
	Must(t, member.Connect(t).AwaitCatalog(t.Context(), 0, false))
	awaitSettled(t, dir)
}
