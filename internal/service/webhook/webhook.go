// Package webhook delivers the events that the registry has queued, as docs/events.md describes.
//
// An event is forgotten only once its webhook has answered with a 2xx. So it does no harm if the node that delivers dies,
// or if two nodes deliver for a moment: the receiver sees an id twice. Requests are signed as the Standard Webhooks specification says.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"reflect"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements.
const (
	pollEvery = 250 * time.Millisecond
	// A webhook has callTimeout for each answer. It is sent callsAtOnce events at a time, and they are read eventsPerPage at a time.
	callTimeout   = 10 * time.Second
	callsAtOnce   = 16
	eventsPerPage = 64
	// The wait after a failure doubles from firstRetry to lastRetry.
	firstRetry = time.Second
	lastRetry  = time.Minute
	// mostPending keeps a webhook that never answers from filling the registry. So many events take about 40 MB.
	mostPending = 100_000
	// mostAnswer bounds the head of an answer, and what is read of its body.
	mostAnswer = 16 << 10
)

// Key is what the secrets of all webhooks follow from. All nodes have the same.
type Key [32]byte

func (k Key) of(h registry.Hook) []byte { return sum(k[:], []byte(h.Salt)) }

// Secret returns what a receiver needs to check a webhook's requests.
func (k Key) Secret(h registry.Hook) string {
	return "whsec_" + base64.StdEncoding.EncodeToString(k.of(h))
}

func sum(key, text []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(text)
	return mac.Sum(nil)
}

// Config describes one node's part in delivering events.
type Config struct {
	Registry *registry.Registry
	Key      Key
	// Leads reports whether this node is the one that delivers.
	Leads func() bool
	// Dial connects to a HOST:PORT, if the tenant may reach it. The tenant is zero for the admins' webhook.
	Dial func(ctx context.Context, t actor.Tenant, address string) (net.Conn, error)
	// Roots are the authorities that a webhook's certificate may come from.
	Roots *x509.CertPool
	Log   *slog.Logger
}

// Run works until ctx ends. While the cluster has no webhook, it makes no call.
func Run(ctx context.Context, c Config) {
	var serving sync.WaitGroup
	defer serving.Wait()
	var served sync.Map // served has the ids of the webhooks that a goroutine is delivering to. So a slow one holds up no other.
	for wait.Tick(ctx, pollEvery) == nil {
		if !c.Leads() || c.accountWith(func(*registry.Hook) bool { return true }).Hook == nil {
			continue
		}
		ids, _ := c.Registry.Events().HooksWithEvents(ctx) // The next look makes up for one that fails.
		for _, id := range ids {
			if _, already := served.LoadOrStore(id, true); !already {
				serving.Go(func() {
					defer served.Delete(id)
					if err := c.serve(ctx, id); err != nil && ctx.Err() == nil {
						c.Log.Warn("cannot read or forget events", "error", err)
					}
				})
			}
		}
	}
}

func (c Config) accountWith(match func(*registry.Hook) bool) registry.Account {
	for _, a := range c.Registry.Tenants().Known() {
		if a.Hook != nil && match(a.Hook) {
			return a
		}
	}
	return registry.Account{}
}

// serve delivers a webhook's events until none is left, or this node no longer leads.
func (c Config) serve(ctx context.Context, id string) error {
	var at progress
	for delay := firstRetry; c.Leads(); delay = min(2*delay, lastRetry) {
		a := c.accountWith(func(h *registry.Hook) bool { return h.ID == id })
		if a.Hook == nil {
			return c.Registry.Events().DropIfDeleted(ctx, id)
		}
		r := c.newRound(a, &at)
		err := r.run(ctx, delay)
		r.transport.CloseIdleConnections()
		if err != nil || r.failure == nil {
			return err
		}
	}
	return nil
}

// progress is how far the rounds have come. It outlasts each, so that events which the receiver refuses hold up no others.
type progress struct {
	newest registry.PendingEvent // newest is the latest event that has been tried.
	swept  registry.PendingEvent // swept is where the next sweep begins.
	isUp   bool                  // isUp is set if the receiver has taken an event since the last sweep.
}

// round is one sweep of a webhook's events, and the wait for the next.
type round struct {
	Config
	*progress
	account   registry.Account
	transport *http.Transport
	failure   error // failure is that of the latest delivery that failed.
}

func (c Config) newRound(a registry.Account, at *progress) *round {
	return &round{Config: c, progress: at, account: a, transport: &http.Transport{
		DialContext:            func(ctx context.Context, _, address string) (net.Conn, error) { return c.Dial(ctx, a.Tenant, address) },
		TLSClientConfig:        &tls.Config{RootCAs: c.Roots},
		TLSHandshakeTimeout:    callTimeout,
		MaxIdleConnsPerHost:    callsAtOnce,
		MaxResponseHeaderBytes: mostAnswer,
	}}
}

// run tries the events that are waiting. If any fails, it goes on with new ones for delay.
func (r *round) run(ctx context.Context, delay time.Duration) error {
	if err := r.sweep(ctx); err != nil {
		return err
	}
	if r.failure == nil {
		return r.Registry.Events().NoteOutcome(ctx, r.account.Hook, "", mostPending)
	}
	err := r.Registry.Events().NoteOutcome(ctx, r.account.Hook, fmt.Sprintf("%.200v", r.failure), mostPending)
	for end := time.Now().Add(delay); err == nil && time.Now().Before(end) && r.isCurrent(); {
		var delivered int
		if _, delivered, err = r.tryPage(ctx, &r.newest); err == nil && delivered == 0 {
			err = wait.Sleep(ctx, pollEvery)
		}
	}
	return err
}

// isCurrent reports whether this node still leads, and the webhook and its tenant are as they were.
func (r *round) isCurrent() bool {
	return r.Leads() && reflect.DeepEqual(r.Registry.Tenants().Known()[r.account.Name], r.account)
}

// sweep tries the events from where the last sweep stopped to the end, but no more than a small part of mostPending, so that a slow
// receiver is held to that too. It stops at a page that fails whole if the receiver seems to be down.
func (r *round) sweep(ctx context.Context) error {
	defer func() { r.isUp = false }()
	beganLater := r.swept.Follows(registry.PendingEvent{})
	for swept := 0; swept < mostPending/10 && r.isCurrent(); swept += eventsPerPage {
		tried, _, err := r.tryPage(ctx, &r.swept)
		if err == nil && tried < eventsPerPage {
			r.swept = registry.PendingEvent{}
			if beganLater && r.failure == nil { // The earlier events have yet to be taken.
				return r.sweep(ctx)
			}
			return nil
		}
		if err == nil && r.newest.Follows(r.swept) { // New events wait for no sweep.
			_, _, err = r.tryPage(ctx, &r.newest)
		}
		if err != nil || !r.isUp {
			return err
		}
	}
	return nil
}

// tryPage tries a page of the events that follow a place, and moves that place past them.
func (r *round) tryPage(ctx context.Context, place *registry.PendingEvent) (tried, delivered int, _ error) {
	events, err := r.Registry.Events().Pending(ctx, r.account.Hook.ID, *place, eventsPerPage)
	if err != nil || len(events) == 0 {
		return 0, 0, err
	}
	*place = events[len(events)-1]
	if place.Follows(r.newest) {
		r.newest = *place
	}
	taken := r.sendAll(ctx, events)
	if len(taken) == 0 {
		return len(events), 0, nil
	}
	r.isUp = true
	return len(events), len(taken), r.Registry.Events().Delivered(ctx, taken)
}

func (r *round) sendAll(ctx context.Context, events []registry.PendingEvent) (delivered []registry.PendingEvent) {
	var mu sync.Mutex
	var each errgroup.Group
	each.SetLimit(callsAtOnce)
	for _, e := range events {
		each.Go(func() error {
			err := r.send(ctx, e)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				delivered = append(delivered, e)
			}
			return err
		})
	}
	r.failure = cmp.Or(each.Wait(), r.failure)
	return delivered
}

// send delivers one event. It follows no redirect.
func (r *round) send(ctx context.Context, e registry.PendingEvent) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, r.account.Hook.URL, bytes.NewReader(e.Body))
	if err != nil {
		return err
	}
	now := strconv.FormatInt(time.Now().Unix(), 10)
	signature := sum(r.Key.of(*r.account.Hook), fmt.Appendf(nil, "%s.%s.%s", e.ID, now, e.Body))
	req.Header.Set("Content-Type", "application/json")
	req.Header.Set("Webhook-Id", e.ID)
	req.Header.Set("Webhook-Timestamp", now)
	req.Header.Set("Webhook-Signature", "v1,"+base64.StdEncoding.EncodeToString(signature))
	resp, err := r.transport.RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, _ = io.CopyN(io.Discard, resp.Body, mostAnswer) // This only lets the connection be used again.
	if resp.StatusCode/100 != 2 {
		return fmt.Errorf("the webhook answered %d", resp.StatusCode)
	}
	return nil
}
