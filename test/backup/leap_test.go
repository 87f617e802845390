package backup

import (
	"net/http"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestARestoreUndoesWhatTheOriginalServedAfterTwoRebuilds(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1)
	id, dest := s.actor("rebuilt", "a"), rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	rig.Check(t, s.Stop())
	for range 2 {
		s.torpor("registry", "rebuild", "--force", "--dir", s.Dir())
	}
	s = start(t, s.Dir(), 1)
	late, err := s.api.Call(t.Context(), id, http.MethodPost, "b", nil, nil)
	rig.Check(t, err)
	rig.Equal(t, "the original's count of rollbacks", late.Number("Torpor-Rollbacks"), 2e12)
	rig.Check(t, s.Stop())

	r := s.restore(dest, 1)
	if a := r.show(id); a.Rollbacks <= 2e12 || !a.Restores[0].Undid(late.Number("Torpor-Seq")) || len(a.Lost) > 0 {
		t.Errorf("the restored actor is %+v", a)
	}
	r.holds(id, "a")
}
