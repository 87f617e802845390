package e2b

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/vault"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// egressJSON has the network's options that both a create and an update take.
type egressJSON struct {
	AllowOut []string
	DenyOut  []string
	// Rules has, for each host, the headers to set on the requests to it.
	Rules map[string][]struct {
		Transform struct{ Headers map[string]string }
	}
}

// encryptRules turns rules into egress headers of g's. Their values are encrypted, since they are often the keys themselves.
func (s *Server) encryptRules(g token.Grant, e egressJSON) ([]actor.EgressHeader, error) {
	var headers []actor.EgressHeader
	for _, host := range slices.Sorted(maps.Keys(e.Rules)) {
		for _, rule := range e.Rules[host] {
			for _, name := range slices.Sorted(maps.Keys(rule.Transform.Headers)) {
				value := rule.Transform.Headers[name]
				if strings.Contains(value, "${e2b.identity.") {
					return nil, actor.Errorf(unsupported, "Torpor does not support iam tokens: see docs/e2b.md")
				}
				h, err := s.Vault.Encrypt(g, host, name, value)
				if err != nil {
					return nil, err
				}
				headers = append(headers, h)
			}
		}
	}
	return headers, nil
}

// replaceRules returns the limits that have rules in place of any earlier rules. The headers that
// Torpor's own API has set stay, since E2B's knows nothing of them.
func replaceRules(current, rules []actor.EgressHeader) (actor.Limits, error) {
	kept := slices.DeleteFunc(slices.Clone(current), actor.EgressHeader.IsRule)
	limits := actor.Limits{EgressHeaders: append(kept, rules...), SetsHeaders: true}
	return limits, vault.CheckSize(limits.EgressHeaders)
}

// describeRules names the hosts that have rules, and leaves out what the rules set.
func describeRules(headers []actor.EgressHeader) map[string]any {
	hosts := map[string]any{}
	for _, h := range headers {
		if h.IsRule() {
			hosts[h.Host] = []struct{}{{}}
		}
	}
	return hosts
}

// updateNetwork replaces an E2B sandbox's rules and its filter.
func (s *Server) updateNetwork(w http.ResponseWriter, r *http.Request, g token.Grant) error {
	var body struct {
		egressJSON
		Internet *bool `json:"allow_internet_access"`
	}
	if err := decode(r, &body); err != nil {
		return err
	}
	ws, rec, err := s.loadOwned(r, g)
	if err != nil {
		return err
	}
	t, err := s.templateOf(r.Context(), rec)
	if err != nil {
		return err
	}
	spec := rec.Spec(t)
	rules, err := s.encryptRules(g, body.egressJSON)
	if err != nil {
		return err
	}
	to, err := replaceRules(spec.EgressHeaders, rules)
	if err != nil {
		return err
	}
	to.SetsEgress = true
	if to.AllowEgress, err = s.withFilter(spec.AllowEgress, body.egressJSON, body.Internet); err != nil {
		return err
	}

	change := actor.LimitChange{To: to, Template: t.Limits(), OnlyLower: !g.Admin(), Owner: vault.OwnerOf(g), SetsFilter: true}
	req := requestFor(r.Context(), ws, peer.Request{Limits: change})
	req.Kind = peer.Limit
	req.Expects = false // The rules do not depend on the guest's state, so a crash is no reason to refuse them.
	if err := s.Router.Do(r.Context(), req, func(peer.Event) error { return nil }); err != nil {
		return s.translateError(r.Context(), ws, anyClient, err)
	}
	recorded := func(ctx context.Context) error { return s.Registry.AwaitRecorded(ctx, 0) }
	return httpx.NoContent(w, callRegistry(r.Context(), actor.Unconfirmed, recorded))
}
