package main

import (
	"fmt"
	"strings"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorCopyCommand) }

func actorCopyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cp (PATH ID:PATH | ID:PATH PATH)",
		Short: "Copy a file or a folder to or from an actor that has the agent",
		Long: `Copy a file or a folder to or from an actor that has the agent.

If the target is a folder, the copy goes into it. End the source in /. to copy only what it holds.
A relative path in the actor starts from the template's folder, or else the user's home, which is also ~.
In a folder, a copy of ~ is called home.
Symlinks, hard links and FIFOs in a folder stay what they are. Nothing outside the copy is written, whatever the actor sends.
If sockets, devices or unreadable files are left out, the command copies the rest, names them, and fails.
It carries on if the actor is paused or moved. A copy into an actor returns once no crash can undo it.`,
		Example: "  torpor actor cp ./project work:\n  torpor actor cp work:project/dist .",
		Args:    takes(2),
	}
	user := agentFlags(cmd)
	return withClient(cmd, func(c *client.Client, args []string) (_ result, err error) {
		from, src := splitActorPath(args[0])
		to, dst := splitActorPath(args[1])
		if (from == "") == (to == "") {
			return result{}, fmt.Errorf("write one side, and only one, as ID:PATH\nUsage: %s", cmd.UseLine())
		}
		a, err := wakeAgent(cmd, c, from+to, *user)
		if err != nil {
			return result{}, err
		}
		copied := newMeter()
		progress(cmd).Say("Copied %v", copied)
		if to != "" {
			err = a.CopyIn(cmd.Context(), src, dst, copied)
		} else {
			err = a.CopyOut(cmd.Context(), src, dst, copied)
		}
		// The error may quote the guest, whose control characters must not reach the terminal.
		if err != nil && strings.ContainsFunc(err.Error(), func(r rune) bool { return r != '\n' && unicode.IsControl(r) }) {
			err = fmt.Errorf("%q", err)
		}
		size := copied.Load()
		summary := map[string]uint64{"bytes": size, "rollbacks": a.ExpectedRollbacks()}
		return says(summary, "Copied %s to %s (%s)", args[0], args[1], humanize.IBytes(size)), explainRollback(a, err)
	})
}

// splitActorPath takes ID:PATH apart. As for scp, a slash before the colon makes it a local path.
func splitActorPath(arg string) (id, path string) {
	if id, path, ok := strings.Cut(arg, ":"); ok && id != "" && !strings.Contains(id, "/") {
		return id, path
	}
	return "", arg
}
