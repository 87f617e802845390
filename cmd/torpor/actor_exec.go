package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
	"github.com/torpor-dev/torpor/internal/admin/console"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
)

func init() { register("actor", actorExecCommand, actorShellCommand) }

func actorExecCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "exec ID [flags] -- COMMAND...",
		Short: "Run a command in an actor that has the agent",
		Long: `Run a command in an actor that has the agent, with this terminal's input and output.

It carries on if the actor is paused or moved. Ctrl-C is passed on, and a second one kills the command.
What a detached command prints is kept for "torpor actor output". So is what a job prints after its command has ended.
The exit status is the command's; or 127 if there is no such command, and 125 if Torpor failed or the actor was rolled back.`,
		Example: "  torpor actor exec work -- git status\n  torpor actor exec work --detach -- python3 -m http.server 3000",
	}
	takesActorAndWords(cmd, 1, "a command")
	tty := cmd.Flags().BoolP("tty", "t", false, "give it a terminal")
	detach := cmd.Flags().BoolP("detach", "d", false, "print its pid, and leave it in the background. The actor stays awake until it ends")
	// --durable keeps a crash from undoing the command's work. It is off because the exit status then waits for a checkpoint.
	// Turn it on for work that must not be lost. journal/durable-commands.md has the cost.
	cmd.Flags().Bool("durable", false, "give its exit status only once no crash can undo its work")
	// --wait-output gives the output of the jobs that a command leaves. It is off because `server &` would then never return.
	// Turn it on if those jobs end. It has no gain to measure. See journal/late-output.md.
	waitOutput := cmd.Flags().Bool("wait-output", false, "also wait for the jobs that it leaves, until they have closed its output")
	keepAwake := cmd.Flags().Duration("keep-awake", 0,
		"keep the actor awake for this long, whether or not the command ends. With 0, a detached one sleeps with it")
	timeout := cmd.Flags().Duration("timeout", 0, "kill it after this long")
	return withCommand(cmd, func(a *agent.Client, run agent.Command) (result, error) {
		run.Cmd = cmd.Flags().Arg(0)
		run.Args = cmd.Flags().Args()[1:]
		run.Timeout = *timeout
		run.WaitOutput = *waitOutput
		run.KeepAwake = *keepAwake
		run.Job = *detach && !cmd.Flags().Changed("keep-awake")
		if !*detach && wantsJSON(cmd) {
			return result{}, runAndPrintJSON(cmd, a, run, *tty)
		}
		if !*detach {
			end, err := runAttached(cmd, a, run, *tty, os.Stdout, os.Stderr)
			return result{}, exitErrorFor(a, end, err)
		}
		if *tty {
			run.Terminal = &console.DefaultSize
		}
		p, err := a.Start(cmd.Context(), run)
		if err != nil {
			return result{}, startError(a, err)
		}
		p.Detach()
		if !p.KeepsOutput() {
			fmt.Fprintln(cmd.ErrOrStderr(), "torpor: the command is detached.", whereOutputGoes(a, p))
		}
		started := map[string]any{"pid": p.PID, "rollbacks": a.ExpectedRollbacks()}
		return says(started, "%d", p.PID), explainRollback(a, saveIfAsked(cmd, a))
	})
}

// loginShell starts bash, or else sh. If the template has a PATH of its own, a login shell would lose it to /etc/profile.
// So that one only reads the profiles, puts the PATH back, and becomes a plain shell.
const loginShell = `shell=$(command -v bash || echo sh); [ "$PATH" = ` + protocol.DefaultPath + ` ] && exec "$shell" -l
TORPOR_PATH=$PATH exec "$shell" -l -c '` + protocol.RestorePath + `; exec "$0"' "$shell"`

func actorShellCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "shell ID",
		Short: "Open a shell in an actor that has the agent. It carries on across a pause or a move",
		Args:  takes(1),
	}
	return withCommand(cmd, func(a *agent.Client, run agent.Command) (result, error) {
		run.Cmd = "sh"
		run.Args = []string{"-c", loginShell}
		end, err := runAttached(cmd, a, run, console.IsTerminal(os.Stdin), os.Stdout, os.Stderr)
		return result{}, exitErrorFor(a, end, err)
	})
}

// withCommand adds the flags that exec and shell share.
func withCommand(cmd *cobra.Command, run func(*agent.Client, agent.Command) (result, error)) *cobra.Command {
	user := agentFlags(cmd)
	workdir := cmd.Flags().StringP("workdir", "w", "", "`folder` to start in (default: the template's, or the user's home)")
	env := cmd.Flags().StringArrayP("env", "e", nil, "set a variable, as `KEY=VALUE`; may be repeated")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		config := agent.Config{Cwd: *workdir, Envs: map[string]string{}}
		for _, pair := range *env {
			key, value, ok := strings.Cut(pair, "=")
			if !ok || key == "" {
				return result{}, usageError("--env %q: write KEY=VALUE", pair)
			}
			config.Envs[key] = value
		}
		a, err := wakeAgent(cmd, c, args[0], *user)
		if err != nil {
			return result{}, err
		}
		return run(a, agent.Command{Config: config})
	})
}

// runAttached runs a command with this process's input, and returns how it ended.
func runAttached(cmd *cobra.Command, a *agent.Client, run agent.Command, tty bool, stdout, stderr io.Writer) (console.Outcome, error) {
	if tty {
		run.Envs["TERM"] = cmp.Or(run.Envs["TERM"], os.Getenv("TERM"), "xterm")
		run.Envs["LANG"] = cmp.Or(run.Envs["LANG"], "C.UTF-8") // Without this, a shell rejects typed characters that are not ASCII.
	}
	end, err := console.Run(cmd.Context(), a, run, tty, stdout, stderr)
	if err == nil {
		err = saveIfAsked(cmd, a)
	}
	if err == nil && end.OutputOpen {
		fmt.Fprintln(cmd.ErrOrStderr(), "torpor: the command has ended, but a job of its may still print.", whereOutputGoes(a, end.Process))
	}
	return end, err
}

// saveIfAsked does what --durable asks for.
func saveIfAsked(cmd *cobra.Command, a *agent.Client) error {
	if durable, _ := cmd.Flags().GetBool("durable"); !durable {
		return nil
	}
	// A signal that was passed on to the command has ended this program's context. Only another one ends the wait.
	ctx, stop := signal.NotifyContext(context.WithoutCancel(cmd.Context()), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	return a.Save(ctx)
}

// runAndPrintJSON is like runAttached, but keeps the output and prints it as JSON at the end.
func runAndPrintJSON(cmd *cobra.Command, a *agent.Client, run agent.Command, tty bool) error {
	var stdout, stderr bytes.Buffer
	end, err := runAttached(cmd, a, run, tty, &stdout, &stderr)
	if end.Process == nil {
		return exitErrorFor(a, end, err)
	}
	out := map[string]any{"pid": end.Process.PID, "rollbacks": a.ExpectedRollbacks()}
	if err == nil {
		out["exit_code"] = end.ExitCode
		out["signal"] = end.Signal
		out["output_open"] = end.OutputOpen
	}
	if refusal, ok := errors.AsType[*agent.Error](err); ok && refusal.Code == protocol.DeadlineExceeded {
		out["timed_out"] = true
	}
	putBytes(out, "stdout", stdout.Bytes())
	putBytes(out, "stderr", stderr.Bytes())
	return exitErrorFor(a, end, cmp.Or(err, printJSON(cmd, out)))
}

// exitErrorFor turns the end of a command into this program's exit status. As in a shell, a signal gives 128 plus its number.
func exitErrorFor(a *agent.Client, end console.Outcome, err error) error {
	switch {
	case errors.Is(err, syscall.EPIPE):
		return exitError{status: 128 + int(syscall.SIGPIPE)}
	case err != nil && end.Process == nil:
		return startError(a, err)
	case err != nil:
		return explainRollback(a, err)
	case end.Signal != 0:
		return exitError{status: 128 + end.Signal&0x7f}
	case end.ExitCode != 0:
		return exitError{status: end.ExitCode}
	}
	return nil
}

// startError gives an exit status to the failure to start a command.
func startError(a *agent.Client, err error) error {
	if refusal, ok := errors.AsType[*agent.Error](err); ok && refusal.Code == "not_found" {
		return exitError{statusNotFound, err}
	}
	return explainRollback(a, err)
}

// explainRollback adds advice and an exit status to agent.ErrRolledBack. It returns any other error as it is.
func explainRollback(a *agent.Client, err error) error {
	if !errors.Is(err, agent.ErrRolledBack) {
		return err
	}
	advice := fmt.Sprintf("Some or all of this work is undone, and if that checkpoint has it half done, it runs on from there. "+
		"See `torpor actor show %s`", a.Actor)
	return exitError{statusRolledBack, fmt.Errorf("%w\n%s", err, advice)}
}
