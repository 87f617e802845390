package front

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

// receiver is a webhook that checks each request's signature.
type receiver struct {
	*httptest.Server
	secret atomic.Value
	isDown atomic.Bool
	events sync.Map // events has those that it has taken, by id.
}

func newReceiver(t *testing.T) *receiver {
	rc := new(receiver)
	rc.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		key, _ := base64.StdEncoding.DecodeString(strings.TrimPrefix(rc.secret.Load().(string), "whsec_"))
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%s.%s", r.Header.Get("Webhook-Id"), r.Header.Get("Webhook-Timestamp"), body)
		var e client.Event
		var plain any
		err := errors.Join(json.Unmarshal(body, &e), json.Unmarshal(body, &plain))
		err = errors.Join(err, spec().Components.Schemas["Event"].Value.VisitJSON(plain))
		switch {
		case rc.isDown.Load():
			w.WriteHeader(http.StatusBadGateway)
		case err != nil || r.Header.Get("Webhook-Signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)):
			t.Errorf("the webhook got %s, with %v: %v", body, r.Header, err)
		default:
			rc.events.Store(e.ID, e)
		}
	}))
	t.Cleanup(rc.Close)
	return rc
}

func (rc *receiver) subscribe(t *testing.T, c *client.Client) {
	t.Helper()
	status, err := c.SetWebhook(t.Context(), "", client.Webhook{URL: rc.URL}, false)
	rig.Check(t, err)
	rc.secret.Store(status.Secret)
}

// await waits until the events are just these, each as its actor's id after prefix, its type, and its label "plan".
func (rc *receiver) await(t *testing.T, prefix string, want ...string) {
	t.Helper()
	poll.Eventually(t, func() error {
		var got []string
		for _, value := range rc.events.Range {
			e := value.(client.Event)
			got = append(got, fmt.Sprint(strings.TrimPrefix(string(e.Data.ID), prefix), " ", e.Type, " ", e.Data.Labels["plan"]))
		}
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
			return fmt.Errorf("the events are %q, want %q", got, want)
		}
		return nil
	})
}

func TestATenantsWebhookGetsTheEventsOfItsOwnActors(t *testing.T) {
	t.Parallel()
	r, rc := pair(t), newReceiver(t)
	acme := r.tenant(t, client.TenantSettings{Limits: client.Limits{AllowEgress: []string{rc.Listener.Addr().String()}}})
	bolt := r.tenant(t, client.TenantSettings{})
	expect(t, forbidden, bolt.Client, "PUT /v1/webhook", `{"url": "`+rc.URL+`"}`)
	expect(t, forbidden, bolt.Client, "GET /v1/webhook?tenant="+acme.name, "")
	expect(t, "400 bad_request", acme.Client, "PUT /v1/webhook", `{"url": "`+rc.URL+`", "events": ["actor.born"]}`)
	rc.subscribe(t, acme.Client)

	bolt.actor(t, "a")
	at := "/v1/actors/" + acme.name
	expect(t, "201", acme.Client, "PUT "+at+"-a", `{"template": "probe", "labels": {"plan": "pro"}, "ttl": "1h"}`)
	expect(t, "201", acme.Client, "POST "+at+"-a/fork", `{"id": "`+acme.name+`-b"}`)
	expect(t, "200", acme.Client, "POST "+at+"-b/http/x", "")
	expect(t, "502 interrupted", acme.Client, "POST "+at+"-b/http/x?crash=exit", "")
	expect(t, "200", acme.Client, "POST "+at+"-b/reboot", "")
	expect(t, "204", acme.Client, "DELETE "+at+"-b", "")
	expect(t, "200", acme.Client, "PATCH "+at+"-a", `{"labels": {"plan": "free"}}`)
	expect(t, "201", acme.Client, "PUT "+at+"-c", `{"template": "probe", "labels": {"plan": "trial"}, "ttl": "1s"}`)
	rc.await(t, acme.name+"-", "a actor.created pro", "a actor.updated free", "c actor.created trial", "c actor.expired trial",
		"b actor.created ", "b actor.crashed ", "b actor.rebooted ", "b actor.deleted ")
	expect(t, "404 not_found", acme.Client, "GET "+at+"-c", "")
	rig.Check(t, acme.DeleteWebhook(t.Context(), ""))
}

func TestAnEventOutlastsAnOutageOfItsWebhookAndOfTheCluster(t *testing.T) {
	t.Parallel()
	r, rc := own(t, 1), newReceiver(t)
	rc.isDown.Store(true)
	rc.subscribe(t, r.admin(t))
	rig.Check(t, r.admin(t).CreateActors(t.Context(), []string{"a", "b"}, "probe"))
	awaitStatus := func(pending int64, failure string) {
		poll.Eventually(t, func() error {
			if s, err := r.admin(t).Webhook(t.Context(), ""); err != nil || s.Pending != pending || s.Failure != failure {
				return fmt.Errorf("the webhook is %+v: %v", s, err)
			}
			return nil
		})
	}
	awaitStatus(2, "the webhook answered 502")
	r.kill(t, "node-1")
	rc.isDown.Store(false)
	r.restart(t, "node-1")
	rc.await(t, "", "a actor.created ", "b actor.created ")
	awaitStatus(0, "")
}
