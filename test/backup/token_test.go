package backup

import (
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestATokenFromAfterTheBackupEndsWithARestore(t *testing.T) {
	t.Parallel()
	s := start(t, rig.TempDir(t), 1)
	admin := client.Scope{Admin: true}
	before := s.as(admin).api.Token
	dest := rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	after := s.as(admin).api.Token
	rig.Check(t, s.Stop())

	r := s.restore(dest, 1)
	r.with(before).torpor("token", "list")
	r.as(admin).torpor("token", "list")
	r.with(after).refuses("401", "token", "list")
}
