package backup

import (
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestEveryTokenEndsWithARestore(t *testing.T) {
	t.Parallel()
	s := start(t, rig.TempDir(t), 1)
	s.torpor("tenant", "create", "acme")
	admin, tenant := client.Scope{Admin: true}, client.Scope{Tenant: "acme"}
	revoked, err := s.api.CreateToken(t.Context(), admin, 0, "")
	rig.Check(t, err)
	tokens := []string{revoked.Token, s.as(admin).api.Token, s.as(tenant).api.Token}
	dest := rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	s.torpor("token", "revoke", revoked.ID)
	tokens = append(tokens, s.as(admin).api.Token)
	rig.Check(t, s.Stop())

	r := s.restore(dest, 1)
	for _, token := range tokens {
		r.with(token).refuses("401", "token", "list")
	}
	r.with(s.api.Token).torpor("token", "list")
	r.as(admin).torpor("token", "list")
	r.as(tenant).torpor("token", "list")
}
