package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/registry"
)

func TestAFullRegistryRefusesCreationsAndTakesDeletions(t *testing.T) {
	t.Parallel()
	m := must(Start(t.Context(), Config{Dir: t.TempDir(), Keys: keys, room: 2 << 20}))
	defer m.Close()
	r := dial(t, m.Addr())
	publish(t, r)
	large := func(actor.Template) (actor.Limits, error) {
		return actor.Limits{SetsEgress: true, AllowEgress: []string{strings.Repeat("a", 100<<10)}}, nil
	}
	var made []actor.ID
	eventually(t, "a creation is refused", func() bool {
		id := actor.ID(fmt.Sprint("a", len(made)))
		_, _, err := r.Actors().CreateWithLimits(t.Context(), id, "box", large)
		if actor.CodeOf(err) == actor.Overloaded {
			return true
		}
		check(err)
		made = append(made, id)
		return false
	})
	grant := must(token.Grant{Scope: token.ScopeAdmin}.Child(token.ScopeRead, "", time.Time{}))
	if err := r.Tokens().Put(t.Context(), registry.Token{Grant: grant}); actor.CodeOf(err) != actor.Overloaded {
		t.Errorf("a full registry was asked to note a token, and said: %v", err)
	}
	for _, id := range made {
		must(r.Actors().Delete(t.Context(), id))
	}
	eventually(t, "there is room again", func() bool {
		must(r.Catalog().ClaimNumber(t.Context())) // The database counts its free pages only at a write, which a cluster makes each second.
		_, _, err := r.Actors().Create(t.Context(), "afterwards", "box")
		return err == nil
	})
}
