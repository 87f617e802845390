package e2b

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
)

func TestAClientsDefaultDoesNotOpenTheNetwork(t *testing.T) {
	t.Parallel()
	s := newRacingBox(t).Server
	s.CheckLimits = func(actor.Limits) error { return nil }
	ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
	closed := actor.EgressFilter{Deny: []string{allTraffic}}.Over([]string{internet})
	for _, c := range []struct {
		template, path string
		has, want      []string
	}{
		{"closed", "/sandboxes", closed, closed},
		{"narrow", "/sandboxes", []string{"example.test"}, []string{"example.test"}},
		{"opened", "/v2/sandboxes", closed, []string{internet}},
	} {
		uid, err := s.Registry.Templates().Begin(ctx, c.template, actor.Holder{Node: "node-1", Boot: 1})
		must(t, err)
		template := actor.Template{Name: c.template, UID: uid, Spec: actor.Spec{AllowEgress: c.has}}
		must(t, s.Registry.Templates().Commit(ctx, template, nil))
		body := strings.NewReader(`{"templateID": "` + c.template + `", "allow_internet_access": true}`)
		w := httptest.NewRecorder()
		must(t, s.create(w, httptest.NewRequestWithContext(ctx, http.MethodPost, c.path, body), token.Grant{Scope: token.ScopeAdmin}))
		var made struct{ SandboxID actor.ID }
		must(t, json.Unmarshal(w.Body.Bytes(), &made))
		_, rec, err := s.load(ctx, made.SandboxID)
		must(t, err)
		if got := rec.Spec(template).AllowEgress; !slices.Equal(got, c.want) {
			t.Errorf("a sandbox of %q may reach %q, want %q", c.template, got, c.want)
		}
	}
}
