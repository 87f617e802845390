package backup

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestAPruneKeepsAWholeBackupIfTheNewestHasLostAPack(t *testing.T) {
	t.Parallel()
	s := start(t, "", 1)
	dest := rig.TempDir(t)
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	older := packsIn(t, dest)
	s.torpor("template", "create", "later", "--rootfs", rig.Root+"/build/python.tar", "--", "python3", "-m", "http.server", "8080")
	s.torpor("backup", "create", dest, "--dir", s.Dir())
	for _, file := range packsIn(t, dest) {
		if !slices.Contains(older, file) && strings.HasSuffix(file, "-0-1") { // This is a pack of the later template.
			rig.Check(t, os.Remove(file))
		}
	}
	s.refuses("template later", "backup", "check", dest, "--secret-file", s.secret())

	list := []string{"backup", "list", dest, "--secret-file", s.secret()}
	before := s.torpor(list...)
	s.torpor("backup", "prune", dest, "--keep", "1", "--secret-file", s.secret())
	rig.Equal(t, "the backups after the prune", s.torpor(list...), before)
}
