package backup

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/rig"
)

// BenchmarkCommands times each command once, for a small actor and a large one. A quarter of the data is memory, and the rest is
// a file. None of it compresses.
func BenchmarkCommands(b *testing.B) {
	for _, mib := range []int{4, 1024} {
		b.Run(fmt.Sprint(mib, "MiB"), func(b *testing.B) {
			s := start(b, "", 1, "--node-memory", "8GiB")
			timed := func(what string, args ...string) {
				began := time.Now()
				s.torpor(args...)
				b.ReportMetric(float64(time.Since(began).Milliseconds()), what+"-ms")
			}
			id := s.actor("timed", fmt.Sprint("fill?keep=", mib/4))
			s.ask(id, "sh", fmt.Sprintf("head -c %dM /dev/urandom >/data", mib*3/4))
			s.torpor("actor", "snapshot", id, "snap")
			dest, file := rig.TempDir(b), filepath.Join(rig.TempDir(b), "file")
			timed("version", "version")
			s.note(id, "a")
			timed("rewind-awake", "actor", "rewind", id, "snap")
			timed("rewind-asleep", "actor", "rewind", id, "snap")
			timed("next-request", "actor", "call", id, "/b")
			timed("backup", "backup", "create", dest, "--dir", s.Dir(), "--rate", "100GiB")
			s.note(id, "c")
			timed("backup-again", "backup", "create", dest, "--dir", s.Dir())
			timed("check", "backup", "check", dest, "--secret-file", s.secret())
			timed("prune", "backup", "prune", dest, "--secret-file", s.secret(), "--keep", "1")
			timed("restore", "backup", "restore", dest, "--secret-file", s.secret(), "--dir", rig.TempDir(b))
			timed("export", "actor", "export", id, file)
			timed("import", "actor", "import", "copy", file)
			timed("export-files", "actor", "export", id, file, "--files")
			timed("import-files", "actor", "import", "files", file, "--template", "probe")
			began := time.Now()
			rig.Check(b, exec.Command("dd", "if="+file, "of="+file+".copy", "bs=4M", "conv=fsync").Run())
			b.ReportMetric(float64(time.Since(began).Milliseconds()), "dd-of-the-tar-ms")
		})
	}
}
