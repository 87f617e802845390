package chain

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/lab/checker"
)

func TestAnAuditFindsDamage(t *testing.T) {
	for name, harm := range map[string]func(*state){
		"":                    func(*state) {},
		"a bit of memory":     func(s *state) { s.memory[len(s.memory)/2] ^= 1 },
		"a link in memory":    func(s *state) { s.links[1].Seq++ },
		"a byte of a file":    func(s *state) { s.data.WriteAt([]byte{^s.block(99)[0]}, 99*blockSize) },
		"a missing file":      func(s *state) { os.Remove(s.path(3)) },
		"files behind memory": func(s *state) { s.log.Truncate(9 * lineSize) },
		"memory behind files": func(s *state) { s.links = s.links[:9] },
		"memory lost":         func(s *state) { *s = state{dir: s.dir}; s.add(checker.Link{}) },
	} {
		s := &state{dir: filepath.Join(t.TempDir(), "state")}
		for op := range 10 {
			s.add(checker.Link{Op: op})
		}
		harm(s)
		s.audit()
		if (len(s.damage) == 0) != (name == "") {
			t.Errorf("after %q the audit says %q", name, s.damage)
		}
	}
}
