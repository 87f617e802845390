package backup

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestTheNewestSecretOpensABackupFromBeforeItsChanges(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1)
	id := s.actor("kept", "a")
	dest := rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	rig.Check(t, s.Stop())

	// The first change is that of `torpor up`, and the second that of a deployment.
	s.torpor("secret", "change", "--dir", s.Dir())
	newest, err := trust.New(trust.NewSecret())
	rig.Check(t, err)
	file := filepath.Join(s.Dir(), "next-secret")
	rig.Check(t, os.WriteFile(file, []byte(newest.Secret()), 0o600))
	s.torpor("secret", "change", "--dir", filepath.Join(s.Dir(), "node-1"), "--secret-file", s.secret(), "--new-secret-file", file)
	rig.Check(t, os.Rename(file, s.secret()))

	restored := s.restore(dest, 1)
	restored.with(newest.Token()).holds(id, "a")
	restored.torpor("backup", "create", dest, "--dir", restored.Dir())
}

func TestARestoreTakesItsSecretFromAPipe(t *testing.T) {
	t.Parallel()
	s := start(t, rig.TempDir(t), 1)
	dest, dir := rig.TempDir(t), rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	rig.Check(t, s.Stop())
	const script = `cat "$1" | "$0" backup restore "$2" --dir "$3" --secret-file /dev/stdin`
	rig.Check(t, exec.CommandContext(t.Context(), "sh", "-c", script, rig.Program, s.secret(), dest, dir).Run())
	rig.Equal(t, "the admin's token", start(t, dir, 1).api.Token, s.api.Token)
}

func TestADrillsBackupCannotChangeWhichSecretOpensTheOriginals(t *testing.T) {
	t.Parallel()
	s := start(t, rig.TempDir(t), 1)
	dest, own := rig.TempDir(t), rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	drill := s.restore(dest, 1)
	drill.torpor("backup", "create", own, "--dir", drill.Dir())
	changeSecret := func(of site) site {
		rig.Check(t, of.Stop())
		of.torpor("secret", "change", "--dir", of.Dir())
		return start(t, of.Dir(), 1)
	}

	drill = changeSecret(drill)
	drill.torpor("backup", "create", dest, "--dir", drill.Dir())
	s.torpor("backup", "check", dest, "--secret-file", s.secret())
	s.torpor("backup", "check", dest, "--secret-file", drill.secret())
	drill.torpor("backup", "create", own, "--dir", drill.Dir())
	s.refuses("another join secret", "backup", "list", own, "--secret-file", s.secret())

	s = changeSecret(s)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	drill.refuses("a prefix of its own", "backup", "create", dest, "--dir", drill.Dir())
	s.refuses("another join secret", "backup", "list", dest, "--secret-file", drill.secret())
	s.torpor("backup", "check", dest, "--secret-file", s.secret())
}
