package e2b

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
)

// oneRevoked is a registry in which the token "revoked" is so.
type oneRevoked struct{}

func (oneRevoked) Identity() string { return "cluster" }

func (oneRevoked) Revoked(context.Context, int64) ([]string, int64, error) {
	return []string{"revoked"}, 1, nil
}

func (oneRevoked) Lists(context.Context, string) (listed, rebuilt bool, _ error) {
	return true, false, nil
}

func TestARevokedKeysLongIDOpensNoPort(t *testing.T) {
	t.Parallel()
	keys, err := trust.New(trust.NewSecret())
	must(t, err)
	s := New(Config{Tokens: token.New(keys, oneRevoked{})})
	go s.Tokens.Run(t.Context())
	revoked := token.Grant{Scope: token.ScopeAdmin, Lineage: []string{"revoked"}}
	good := token.Grant{Scope: token.ScopeAdmin, Lineage: []string{"good"}}
	id := actor.ID(strings.Repeat("a", idLength))
	ws := registry.Workspace{ID: id, Grants: []token.Grant{accessGrant(revoked, id), accessGrant(good, id)}}
	opens := func(key token.Grant) bool {
		longID := s.shownID(httptest.NewRequest(http.MethodGet, "https://api.sandboxes.test/", nil), key, ws)
		if short := s.ShortID(longID); short != string(id) {
			t.Errorf("%s names %s", longID, short)
		}
		ctx := context.WithValue(t.Context(), waitKey{}, time.Minute)
		r := httptest.NewRequestWithContext(ctx, http.MethodGet, "https://3000-"+longID+".sandboxes.test/", nil)
		to, _ := addressOf(r)
		_, err := s.portGrant(r, to, ws)
		return err == nil
	}
	if !opens(good) {
		t.Fatal("a good key's long id opens no port")
	}
	if opens(clustersOwn) {
		t.Error("the long id of a key that has not connected opens a port")
	}
	if opens(revoked) {
		t.Error("the long id that a key was told still opens a port, though the key has been revoked")
	}
}
