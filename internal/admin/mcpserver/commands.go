package mcpserver

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"

	"github.com/torpor-dev/torpor/client/agent"
)

// These bound a command's time, in seconds. The most is the default of a template's --max-busy.
const (
	usualTimeout = 120
	mostTimeout  = 3600
)

// inBestShell runs its $0 in bash, which models write for, or else in sh.
const inBestShell = `command -v bash >/dev/null && exec bash -c "$0"; exec sh -c "$0"`

func (t tools) addCommandTools(s *mcp.Server) {
	add(s, "run_command", destroys, "Run a shell command in a sandbox, and return its exit code and output. "+
		"Of long output only the start and the end are returned, so send that to a file if you need it all.", t.run)
	add(s, "read_output", reads, "Return what a background command has printed so far, and its exit code if it has ended.", t.output)
}

type runArgs struct {
	sandboxID
	Command    string            `json:"command" jsonschema:"It runs in bash, or in sh if there is none. Its input is empty."`
	Workdir    string            `json:"workdir,omitempty" jsonschema:"The default is the template's, or the user's home."`
	Env        map[string]string `json:"env,omitempty" jsonschema:"More environment variables."`
	Timeout    *int64            `json:"timeout_seconds,omitempty" jsonschema:"Kill it after this, up to 3600. The default is 120."`
	Background bool              `json:"background,omitempty" jsonschema:"Return its pid at once, for read_output, and set no timeout."`
}

type commandResult struct {
	PID      int    `json:"pid"`
	ExitCode *int   `json:"exit_code,omitempty" jsonschema:"It is absent unless the command has ended. A signal gives 128 plus its number."`
	TimedOut bool   `json:"timed_out,omitempty"`
	Stdout   string `json:"stdout"`
	Stderr   string `json:"stderr"`
	Dropped  int64  `json:"dropped_bytes,omitempty" jsonschema:"How much earlier output the sandbox has not kept."`
}

func (t tools) run(ctx context.Context, in runArgs) (commandResult, error) {
	seconds, err := inRange("timeout_seconds", in.Timeout, usualTimeout, 1, mostTimeout)
	if err != nil {
		return commandResult{}, err
	}
	command := agent.Command{Job: in.Background}
	command.Config = agent.Config{Cmd: "sh", Args: []string{"-c", inBestShell, in.Command}, Cwd: in.Workdir, Envs: in.Env}
	if !in.Background {
		command.Timeout = time.Duration(seconds) * time.Second
	} else if in.Timeout != nil {
		return commandResult{}, errors.New("a background command takes no timeout_seconds: begin it with `timeout SECONDS` instead")
	}
	guest, err := t.guest(ctx, in.sandboxID)
	if err != nil {
		return commandResult{}, err
	}

	// The host drops the result of a cancelled call. So only the kill may outlast ctx, since that uses up no notice of a rollback.
	p, err := guest.Start(ctx, command)
	if err != nil {
		return commandResult{}, err
	}
	out := commandResult{PID: p.PID}
	if in.Background {
		p.Detach()
	} else {
		out, err = collect(p)
	}
	if ctx.Err() != nil {
		p.AbandonBeforeExit(syscall.SIGKILL)
	}
	return out, err
}

type outputArgs struct {
	sandboxID
	PID int `json:"pid" jsonschema:"The pid that run_command returned."`
}

func (t tools) output(ctx context.Context, in outputArgs) (commandResult, error) {
	guest, err := t.guest(ctx, in.sandboxID)
	if err != nil {
		return commandResult{}, err
	}
	p, err := guest.Output(ctx, agent.Selector{PID: in.PID}, false)
	if err != nil {
		return commandResult{}, fmt.Errorf("read the output of pid %d: %w", in.PID, err)
	}
	return collect(p)
}

// collect reads a process's output to its end.
func collect(p *agent.Process) (commandResult, error) {
	var stdout, stderr excerpt
	end, err := p.Wait(&stdout, &stderr)
	out := commandResult{PID: p.PID, Stdout: stdout.String(), Stderr: stderr.String(), Dropped: p.Dropped}
	if refusal, ok := errors.AsType[*agent.Error](err); ok && refusal.Code == "deadline_exceeded" || end.TimedOut {
		out.TimedOut = true
		return out, nil
	}
	if end.Signal != 0 {
		out.ExitCode = new(128 + end.Signal)
	} else if end.Exited {
		out.ExitCode = &end.ExitCode
	}
	return out, err
}
