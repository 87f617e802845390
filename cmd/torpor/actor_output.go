package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/console"
)

func init() { register("actor", actorOutputCommand) }

func actorOutputCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "output ID PID",
		Short: "Print what a command in an actor printed while nobody followed it",
		Long: `Print what a command in an actor printed while nobody followed it.

That is the output of a detached command, of one whose client has gone, and of a job that outlived its command.
The last 2 MiB or more of it are kept. With --json, exit_code is there once the command has ended.`,
		Example: "  pid=$(torpor actor exec work --detach -- make)\n  torpor actor output work $pid --follow",
		Args:    takes(2),
	}
	waitFlag(cmd, 5*time.Minute)
	// --follow is off because a server's output never ends. Turn it on to watch a job, which also keeps its actor awake.
	// It has no gain to measure. See journal/late-output.md.
	follow := cmd.Flags().BoolP("follow", "f", false, "go on printing until the command and its jobs have closed their output")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		pid, err := strconv.Atoi(args[1])
		if err != nil {
			return result{}, usageError("%q is no pid: give the one that `torpor actor exec` printed", args[1])
		}
		a, err := wakeAgent(cmd, c, args[0], "")
		if err != nil {
			return result{}, err
		}
		// A stream that is not released would hold its command up, so no signal may just end this program.
		ctx, stop := signal.NotifyContext(cmd.Context(), console.ReaderHasGone()...)
		defer stop()
		p, err := a.Output(ctx, agent.Selector{PID: pid}, *follow)
		if err == nil {
			err = printOutput(cmd, p)
		}
		if errors.Is(err, syscall.EPIPE) {
			return result{}, exitError{status: 128 + int(syscall.SIGPIPE)}
		}
		return result{}, explainRollback(a, err)
	})
}

func printOutput(cmd *cobra.Command, p *agent.Process) error {
	if !wantsJSON(cmd) {
		if p.Dropped > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "torpor: %d bytes were not kept: they were too old, or the actor's disk was full\n", p.Dropped)
		}
		_, err := p.Wait(os.Stdout, os.Stderr)
		return err
	}
	var stdout, stderr bytes.Buffer
	end, err := p.Wait(&stdout, &stderr)
	if err != nil {
		return err
	}
	runs := end == agent.End{}
	out := map[string]any{"pid": p.PID, "dropped": p.Dropped, "output_open": runs || end.OutputOpen}
	if !runs {
		out["exit_code"] = end.ExitCode
		out["signal"] = end.Signal
	}
	if end.TimedOut {
		out["timed_out"] = true
	}
	putBytes(out, "stdout", stdout.Bytes())
	putBytes(out, "stderr", stderr.Bytes())
	return printJSON(cmd, out)
}

// whereOutputGoes says what becomes of the output of a process that nobody follows.
func whereOutputGoes(a *agent.Client, p *agent.Process) string {
	if !p.KeepsOutput() {
		return "This actor's guest agent is too old to keep that output: send it to a file"
	}
	return fmt.Sprintf("See `torpor actor output %s %d`", a.Actor, p.PID)
}
