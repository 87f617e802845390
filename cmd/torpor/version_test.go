package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestVersionNamesTheSandboxBuildBesideTheProgram(t *testing.T) {
	t.Parallel()
	current, err := os.ReadFile("../../bin/sandbox/current")
	rig.Check(t, err)
	build := strings.TrimSpace(string(current))

	var got map[string]string
	rig.Check(t, json.Unmarshal([]byte(shell{}.ok(t, "version", "--json")), &got))
	if got["release"] != release || got["go"] != runtime.Version() || got["sandbox_build"] != build {
		t.Errorf("got %v, want release %s, Go %s and sandbox build %s", got, release, runtime.Version(), build)
	}
	_, err = os.Stat(filepath.Join("..", "..", ".git"))
	if builtInCheckout := err == nil; builtInCheckout && got["commit"] == "" {
		t.Error("the program was built in a Git checkout, and does not know its commit")
	}
	shell{}.prints(t, build, "version")
}

// The test's own program has no commit, and no sandbox beside it.
func TestVersionSaysWhatItDoesNotKnow(t *testing.T) {
	t.Parallel()
	var out bytes.Buffer
	root := newRoot()
	root.SetOut(&out)
	root.SetArgs([]string{"version"})
	rig.Check(t, root.Execute())
	formats := fmt.Sprintf("%d (reads 3 to %[1]d)", pack.Version)
	for _, want := range []string{release, "unknown", runtime.Version(), "none beside this program", peer.Version, formats} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("the output lacks %q:\n%s", want, &out)
		}
	}
}
