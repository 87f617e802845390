package api

import (
	"cmp"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/registry"
)

// maxURL bounds a webhook's URL, of which every node has a copy.
const maxURL = 1024

// webhookAccount returns the account that a call is about: the caller's own, or for an admin the one that the parameter tenant names.
func (s *server) webhookAccount(r *http.Request) (registry.Account, error) {
	g := grantOf(r)
	name := cmp.Or(r.URL.Query().Get("tenant"), g.Tenant)
	if name != g.Tenant && !g.Admin() {
		return registry.Account{}, actor.Errorf(actor.Forbidden, "this token is %v, and has only that tenant's webhook", g)
	}
	return s.account(r, name)
}

func (s *server) setWebhook(w http.ResponseWriter, r *http.Request) error {
	a, err := s.webhookAccount(r)
	if err != nil {
		return err
	}
	var body struct {
		actor.Webhook
		NewSecret bool `json:"new_secret"`
	}
	if err := decodeJSON(r, &body, `{"url": "https://HOST/PATH"}, and perhaps "events": ["TYPE", ...] and "new_secret": true`); err != nil {
		return err
	}
	if body.Events == nil {
		body.Events = actor.EventTypes
	}
	body.Events = slices.Compact(slices.Sorted(slices.Values(body.Events)))
	isUnknown := func(e actor.EventType) bool { return !slices.Contains(actor.EventTypes, e) }
	if len(body.Events) == 0 || slices.ContainsFunc(body.Events, isUnknown) {
		return actor.Errorf(actor.BadRequest, "events must have some of %q, or be left out for all", actor.EventTypes)
	}
	if err := s.checkWebhookURL(a.Tenant, body.URL); err != nil {
		return err
	}
	if !grantOf(r).Admin() && !s.stateOf(a.Tenant).changes.Allow() {
		return actor.Errorf(actor.Overloaded, "a tenant may set its webhook about once a second: try again")
	}
	h, err := s.Registry.Events().SetHook(r.Context(), a.Name, body.Webhook, body.NewSecret)
	if err != nil {
		return err
	}
	status, err := s.Registry.Events().Status(r.Context(), &h)
	if err != nil {
		return err
	}
	status.Secret = s.WebhookSecret(h)
	w.Header().Set("Cache-Control", "no-store")
	return httpx.Reply(w, http.StatusOK, status)
}

// checkWebhookURL refuses a URL that can never be called. Each connection is checked again, by the address that it has then.
func (s *server) checkWebhookURL(t actor.Tenant, text string) error {
	u, err := url.Parse(text)
	if err != nil || len(text) > maxURL || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil {
		return actor.Errorf(actor.BadRequest,
			"url must begin with https:// or http:// and a host, and have no password and at most %d bytes", maxURL)
	}
	if t.Name == "" {
		return nil
	}
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	return s.CheckEgress(t.Ceiling.AllowEgress, net.JoinHostPort(u.Hostname(), port))
}

func (s *server) getWebhook(w http.ResponseWriter, r *http.Request) error {
	a, err := s.webhookAccount(r)
	if err != nil {
		return err
	}
	status, err := s.Registry.Events().Status(r.Context(), a.Hook)
	if err != nil {
		return err
	}
	return httpx.Reply(w, http.StatusOK, status)
}

func (s *server) deleteWebhook(w http.ResponseWriter, r *http.Request) error {
	a, err := s.webhookAccount(r)
	if err != nil {
		return err
	}
	if err := s.checkRepeat(r, func(p registry.Repeat) error { return p.CheckHook(r.Context(), a) }); err != nil {
		return err
	}
	return httpx.NoContent(w, s.Registry.Events().DeleteHook(r.Context(), a.Name))
}
