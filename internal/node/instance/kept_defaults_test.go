package instance

import (
	"os"
	"path"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

func TestARebaseKeepsOnlyAWorkingFolderThatWasAskedFor(t *testing.T) {
	for before, want := range map[string]string{
		`{"envVars":{"A":"a"},"defaultUser":"u","defaultWorkdir":"/old"}`: `{"envVars":{"A":"a"},"defaultUser":"u"}`,
		`{"defaultWorkdir":"/asked","onlyTold":true}`:                     `{"defaultWorkdir":"/asked","onlyTold":true}`,
		`no JSON`: `no JSON`,
	} {
		root, err := os.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer root.Close()
		file := root.Name() + protocol.DefaultsFile
		for _, err := range []error{
			dropOldWorkdir(root), os.Mkdir(path.Dir(file), 0o700), os.WriteFile(file, []byte(before), 0o600), dropOldWorkdir(root),
		} {
			if err != nil {
				t.Fatal(err)
			}
		}
		if got, _ := os.ReadFile(file); string(got) != want {
			t.Errorf("%s became %s", before, got)
		}
	}
}

func TestASpecKnowsTheGuestAgentByItsProgram(t *testing.T) {
	if !(actor.Spec{Command: []string{protocol.Program}}).HasAgent() {
		t.Errorf("%s is not %s", actor.AgentProgram, protocol.Program)
	}
}
