package e2b

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry"
)

func TestAConnectDoesNotResumeAFullTenantsSandbox(t *testing.T) {
	b := newRacingBox(t)
	b.ws = registry.Workspace{ID: "acme-w", Template: "box", Ends: b.ws.Ends, AutoResume: true}
	must(t, b.Registry.Workspaces().Create(t.Context(), &b.ws, func(actor.Template) (actor.Limits, error) { return actor.Limits{}, nil }))
	_, _, err := b.Registry.Tenants().Create(t.Context(), "acme", true, func(t *actor.Tenant) { t.Full = true })
	must(t, err)
	must(t, b.Registry.Tenants().Watch(t.Context()))

	b.post(b.connect, "{}") // A sandbox that is running may have a command to follow.
	b.post(b.pause, "{}")
	r := httptest.NewRequestWithContext(b.ctx(), http.MethodPost, "/", strings.NewReader("{}"))
	r.SetPathValue("id", string(b.ws.ID))
	if err := b.connect(httptest.NewRecorder(), r, token.Grant{Scope: token.ScopeAdmin}); actor.CodeOf(err) != actor.OverQuota {
		t.Errorf("the connect got %v", err)
	}
	paused, _ := b.state()
	if _, err := b.ensureRunning(b.ctx(), paused); actor.CodeOf(err) != actor.OverQuota {
		t.Errorf("a call that would resume the sandbox got %v", err)
	}
	if ws, _ := b.state(); !ws.IsPaused() {
		t.Error("the sandbox is running, and so is its timeout")
	}
}
