package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/registrytest"
)

// The receiver refuses two pages of events for good, and a later one at its first try.
func TestRefusedEventsHoldUpNoLaterOnes(t *testing.T) {
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	defer stop()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	taken := make(chan actor.ID, 2)
	var triedUnlucky atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var e actor.Event
		err := json.NewDecoder(r.Body).Decode(&e)
		if err != nil || strings.HasPrefix(string(e.Data.ID), "refused") || e.Data.ID == "unlucky" && !triedUnlucky.Swap(true) {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		select {
		case taken <- e.Data.ID:
		case <-ctx.Done():
		}
	}))
	t.Cleanup(receiver.Close)

	reg := registrytest.Start(t).Connect(t)
	check(reg.Tenants().Watch(ctx))
	self := actor.Node{Holder: actor.Holder{Node: "node"}}
	_, err := reg.Nodes().Join(ctx, self, time.Hour)
	check(err)
	uid, err := reg.Templates().Begin(ctx, "box", self.Holder)
	check(err)
	check(reg.Templates().Commit(ctx, actor.Template{Name: "box", UID: uid}, nil))
	_, err = reg.Events().SetHook(ctx, "", actor.Webhook{URL: receiver.URL, Events: actor.EventTypes}, false)
	check(err)
	var refused []actor.ID
	for i := range 2 * eventsPerPage {
		refused = append(refused, actor.ID(fmt.Sprint("refused-", i)))
	}
	check(reg.Actors().CreateAll(ctx, refused, "box"))

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		Run(ctx, Config{Registry: reg, Leads: func() bool { return true }, Log: slog.New(slog.DiscardHandler),
			Dial: func(ctx context.Context, _ actor.Tenant, address string) (net.Conn, error) {
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}})
	})
	for _, id := range []actor.ID{"lucky", "unlucky"} {
		check(reg.Actors().CreateAll(ctx, []actor.ID{id}, "box"))
		for got := actor.ID(""); got != id; {
			select {
			case got = <-taken:
			case <-ctx.Done():
				t.Fatalf("the event of %s was never delivered", id)
			}
		}
	}
}
