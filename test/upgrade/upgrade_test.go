package upgrade

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestWhatEachReleaseStoredOpensWhole(t *testing.T) {
	t.Parallel()
	for _, from := range releases(t) {
		t.Run(from.commit[:8], func(t *testing.T) {
			t.Parallel()
			s := populate(newCluster(t, from, 3))
			rig.Check(t, s.Stop())
			s.rotTemplate(from.format)
			s.startNew("--hurry") // The scrubber must come to the rot.
			s.check("after the upgrade", false)
			s.awaitSoundStore()
			s.torpor("store", "retire", s.Info().Role(localcluster.RoleStore)[3].Name, "--dir", s.Dir())

			s.useOldGuests()
			rig.Check(t, s.Stop())
			for _, member := range s.Info().Role(localcluster.RoleRegistry) {
				rig.Check(t, os.RemoveAll(member.Dir))
			}
			s.uninstallOldSandbox()
			s.startNew()
			s.check("after new saves, with the registry and the old sandbox build taken from the store", true)
			s.awaitSoundStore()

			for _, id := range []string{"dropped", "orphan", "of-snapshot"} {
				s.torpor("actor", "reboot", id)
				rig.Equal(t, id+"'s files after a reboot", s.stateOf(id).Files, s.states[id].Files)
			}

			if from.format >= actor.PreviousFormat { // Until then, the old program may come back.
				s.torpor("ready", "--nodes", "3", "--wait", "2m")
				s.torpor("upgrade", "finish", "--wait", "2m")
			}
			// Format 3 knew of no later one, and so cannot refuse it.
			if 3 < from.format && from.format < pack.Version {
				s.goBack()
			}
		})
	}
}

// uninstallOldSandbox leaves the old sandbox build only in the store, unless it is still today's.
func (s *stored) uninstallOldSandbox() {
	if old := sandboxBuild(s.t, s.old); old != sandboxBuild(s.t, s.new) {
		rig.Check(s.t, os.Remove(filepath.Join(s.new, "sandbox", old)))
	}
}

// goBack checks that the old program refuses the upgraded cluster, and harms nothing.
func (s *stored) goBack() {
	rig.Check(s.t, s.Stop())
	s.Options.Program = filepath.Join(s.old, "torpor")
	s.mentions(fmt.Sprint(s.Launch()), "start the newer Torpor")
	if s.Running == nil {
		s.startNew()
		rig.Equal(s.t, "a state after that", s.stateOf("twin"), s.states["twin"])
	}
}

// rotTemplate flips a bit in one copy of one of the template's packs. An actor's might be replaced by a later save.
//
// Preconditions: the cluster is stopped.
func (s *stored) rotTemplate(format int) {
	const fenceAt, into = 32, 5000
	start := binary.LittleEndian.AppendUint16([]byte(pack.Magic), uint16(format))
	volumes, err := filepath.Glob(filepath.Join(s.Info().StoreDirs()[0], "volumes", "*.dat"))
	rig.Check(s.t, err)
	for _, path := range volumes {
		data, err := os.ReadFile(path)
		rig.Check(s.t, err)
		at := bytes.Index(data, start)
		if at >= 0 && at+into < len(data) && binary.LittleEndian.Uint64(data[at+fenceAt:]) == 0 {
			data[at+into] ^= 1
			rig.Check(s.t, os.WriteFile(path, data, 0o600))
			return
		}
	}
	s.t.Fatalf("no pack of a template in format %d is in %d volumes", format, len(volumes))
}

// awaitSoundStore waits until the catalog, the key and every pack have three good copies.
func (s *stored) awaitSoundStore() {
	poll.Eventually(s.t, func() error {
		_, err := s.try(s.Options.Program, "", "store", "check", "--dir", s.Dir())
		return err
	})
}

// useOldGuests has today's node and client talk to the old sentries and guest agents, and save on top of their checkpoints.
func (s *stored) useOldGuests() {
	s.torpor("actor", "create", "new-of-snapshot", "--template", "snapshot")
	s.torpor("actor", "fork", "twin", "new-twin")
	s.states["new-of-snapshot"] = s.snapshot
	s.states["new-twin"] = s.states["twin"]
	for id, want := range s.states {
		rig.Equal(s.t, id+"'s state", s.stateOf(id), want)
	}

	for _, bin := range []string{s.old, s.new} {
		s.copyAndRun(filepath.Join(bin, "torpor"))
	}

	for _, end := range []string{"killed", "exits"} {
		s.ok("POST", guest("cached", "/half"), end, nil)
		half, err := s.Client(0).Call(s.t.Context(), "cached", "GET", "/", rig.Header("Torpor-Port: 8001", "Torpor-Wait: 2m"), nil)
		rig.Equal(s.t, "whether an answer with no length looks whole if its process "+end, err == nil && half.Err() == nil, end == "exits")
	}

	s.states["unborn"] = state{}
	for id := range s.states {
		s.change(id, 1<<16)
		s.torpor("actor", "pause", id, "--drop")
	}
}

// copyAndRun uses the guest agent through one program's command line.
func (s *stored) copyAndRun(program string) {
	run := func(input string, args ...string) string {
		out, err := s.try(program, input, append([]string{"actor"}, args...)...)
		rig.Check(s.t, err)
		return out
	}
	data := make([]byte, 6<<20)
	rand.Read(data)
	up := s.t.TempDir()
	down := filepath.Join(s.t.TempDir(), "down")
	inside := "/tmp/" + rand.Text()
	rig.Check(s.t, os.WriteFile(filepath.Join(up, "file"), data, 0o600))
	run("", "cp", up, "dropped:"+inside)
	run("", "cp", filepath.Join(up, "file"), "dropped:"+inside+"/alone")
	run("", "cp", "dropped:"+inside, down)
	for _, name := range []string{"file", "alone"} {
		back, err := os.ReadFile(filepath.Join(down, name))
		rig.Check(s.t, err)
		rig.Equal(s.t, "the digest of what was copied both ways", digest(back), digest(data))
		s.mentions(run("", "exec", "dropped", "--", "sha256sum", inside+"/"+name), digest(data))
	}
	rig.Equal(s.t, "a command's output", run("input", "exec", "dropped", "--", "tr", "a-z", "A-Z"), "INPUT")
	_, err := s.try(program, "", "actor", "exec", "dropped", "--", "sh", "-c", "exit 7")
	if !strings.Contains(fmt.Sprint(err), "exit status 7") {
		s.t.Errorf("a command that exits with 7 gave: %v", err)
	}
}
