package clients

import (
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// A step is one use of a client. Op says which, and what the other fields mean.
type step struct {
	Op      string
	ID      string            `json:",omitempty"` // ID is the actor's.
	Name    string            `json:",omitempty"` // Name is that of a template, a fork or a timer, or is a path in the guest.
	Text    string            `json:",omitempty"` // Text is a body, a command, a path to keep or a token.
	Key     string            `json:",omitempty"`
	Durable bool              `json:",omitempty"`
	File    string            `json:",omitempty"` // File is on this machine, and has input or contents, or appears to cancel a call.
	Seconds float64           `json:",omitempty"`
	Env     map[string]string `json:",omitempty"`
	PID     int               `json:",omitempty"`
	URLs    []string          `json:",omitempty"`
}

// An outcome is what a client made of a step.
type outcome struct {
	// Error is the kind of error: "refusal", "rollback", "put back", "agent" or "input".
	Error, Code, Detail, Key string
	// Undid says, for each request that the client has had an answer to, whether a rollback has undone it.
	Undid []bool

	Status, Exit, PID  int
	Text, Stderr       string
	Sum                string // Sum is the SHA-256 of a command's output or of a file.
	Replayed, TimedOut bool
}

// A driver takes steps with one of the clients.
type driver func(step) outcome

var drivers = map[string]func(testing.TB) driver{
	"go": goDriver,
	"python": func(t testing.TB) driver {
		return programDriver(t, pythonProject(t), "venv/bin/python", "driver.py", "Client")
	},
	"python-async": func(t testing.TB) driver {
		return programDriver(t, pythonProject(t), "venv/bin/python", "driver.py", "AsyncClient")
	},
	"typescript": func(t testing.TB) driver { return programDriver(t, typeScriptProject(t), "node", "driver.mjs") },
}

// programDriver runs a program that reads steps and prints outcomes, as lines of JSON.
func programDriver(t testing.TB, dir, program string, args ...string) driver {
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir = dir
	cmd.Stderr = os.Stderr
	stdin, err := cmd.StdinPipe()
	rig.Check(t, err)
	stdout, err := cmd.StdoutPipe()
	rig.Check(t, err)
	rig.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	steps, outcomes := json.NewEncoder(stdin), json.NewDecoder(stdout)
	return func(s step) (out outcome) {
		err := steps.Encode(s)
		if err == nil {
			err = outcomes.Decode(&out)
		}
		if err != nil {
			return outcome{Error: "the driver has ended", Detail: err.Error()}
		}
		return out
	}
}
