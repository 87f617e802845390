package backup

import (
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestARebaseKeepsOddFilesAndTheFoldersAboveThem(t *testing.T) {
	t.Parallel()
	s := shared(t)
	id := s.actor("odd")
	made := s.ask(id, "sh", `set -e; mkdir -p /home/user/work; chown 5:6 /home/user; chmod 700 /home/user; cd /home/user/work
		touch .wh.file "$(printf 'a\n\377')"; truncate -s 100M sparse; mknod whiteout c 0 0; ln whiteout twin; ln -s home/user/work /link
		python3 -c 'import os; os.setxattr("sparse", "user.a=b", b"\0\xff")'; echo made`)
	rig.Equal(t, "the making of the files", made.Output, "made\n")
	const describe = `stat -c '%u %g %a' /home/user; cd /link; ls -Als --full-time
		python3 -c 'import os; print(os.getxattr("sparse", "user.a=b"))'`
	before := s.ask(id, "sh", describe).Output
	_, err := s.api.Rebase(t.Context(), id, "probe", "/home/user/work", "/link")
	rig.Check(t, err)
	rig.Equal(t, "the kept files", s.ask(id, "sh", describe).Output, before)
}

func TestARebaseRefusesPathsThatItWouldNotKeepWhole(t *testing.T) {
	t.Parallel()
	s := shared(t)
	id := s.actor("paths")
	// In the template, /sbin is a link to /usr/sbin.
	made := s.ask(id, "sh", `set -e; mkdir /data /deep; ln -s data /link; rm /sbin; mkdir /sbin; touch /sbin/mine; cd /deep
		python3 -c 'import os; [(os.mkdir("d" * 200), os.chdir("d" * 200)) for _ in range(30)]'; echo made`)
	rig.Equal(t, "the making of the files", made.Output, "made\n")
	for keep, cause := range map[string]string{
		"/link/":               "only a link",
		"/sbin/mine /usr/sbin": "the new template has a link",
		"/deep":                "4,000 bytes",
	} {
		_, err := s.api.Rebase(t.Context(), id, "probe", strings.Fields(keep)...)
		if client.Code(err) != client.Conflict || !strings.Contains(err.Error(), cause) {
			t.Errorf("a rebase with %s: %.300v, want %q", keep, err, cause)
		}
	}
	rig.Equal(t, "the actor's boot", s.ask(id, "log", "").Boot, made.Boot)
}

func TestARebaseGivesNoTenantAnothersSnapshot(t *testing.T) {
	t.Parallel()
	s := shared(t)
	name := strings.ReplaceAll(rig.NewName("owner"), "-", "")
	s.torpor("tenant", "create", name)
	rig.Check(t, s.api.CreateActor(t.Context(), name, "probe")) // The tenant owns only the names that go on with a hyphen.
	s.refuses("would own", "actor", "reboot", name, "--template", "probe", "--keep", "/tmp", "--wait", "3m")
	rig.Equal(t, "its snapshots", len(s.snapshotsOf(name)), 0)
}
