package e2b

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

func TestAPauseThatMeetsACrashDoesNotUndoAnotherThatHasSucceeded(t *testing.T) {
	for name, c := range map[string]struct {
		resumesFirst bool
		want         actor.Code
	}{
		"the second finds it paused":    {false, actor.Conflict},
		"a call has resumed it between": {true, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newRacingBox(t)
			_, rec := b.state()
			rec.Rollbacks++ // Nobody has been told of this crash.
			_, _, err := b.Registry.Steps().Apply(b.ctx(), ownership.Step{Record: rec})
			must(t, err)
			pause := func(ctx context.Context, body string) error {
				r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(body))
				r.SetPathValue("id", string(b.ws.ID))
				return b.pause(httptest.NewRecorder(), r, token.Grant{Scope: token.ScopeAdmin})
			}

			// The second pause runs once the first one's save has met the crash.
			b.Count = func(error, bool) {
				b.Count = func(error, bool) {}
				if c.resumesFirst {
					ws, _ := b.state()
					ws.AutoResume = true
					_, err := b.ensureRunning(b.ctx(), ws)
					must(t, err)
				}
				if err := pause(b.ctx(), `{"memory":false}`); actor.CodeOf(err) != c.want {
					t.Errorf("the second pause got %v", err)
				}
			}
			first := pause(b.ctx(), "{}")
			if ws, _ := b.state(); !ws.IsPaused() || actor.CodeOf(first) != actor.Unconfirmed {
				t.Errorf("the first pause got %v, and the sandbox is %s", first, stateOf(ws))
			}
		})
	}
}
