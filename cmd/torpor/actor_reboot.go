package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorRebootCommand) }

func actorRebootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reboot ID",
		Short: "End an actor's processes, and start its command afresh on the same files",
		Long: "End an actor's processes, and start its template's command afresh, on the same files and the newest sandbox build.\n" +
			"Its memory is given up, so this works even if that cannot be restored.",
		Args: takes(1),
	}
	// --rescue reaches the files of an actor whose own command cannot start. It is off because that command then does not run. Turn it
	// on when a plain reboot fails. It has no gain to measure. See journal/reboot.md.
	rescue := cmd.Flags().Bool("rescue", false, "start only the guest agent, so that exec and cp can reach the files")
	template := cmd.Flags().String("template", "", "start from the files and the command of the template of this `name`, from now on")
	keep := cmd.Flags().StringArray("keep", nil, "with --template, a `path` that the actor keeps; may be repeated")
	cmd.MarkFlagsRequiredTogether("template", "keep")
	cmd.MarkFlagsMutuallyExclusive("template", "rescue")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		id := args[0]
		reboot := c.Reboot
		if *rescue {
			reboot = c.Rescue
		}
		if cmd.Flags().Changed("template") {
			reboot = func(ctx context.Context, id string) (client.Rebooted, error) {
				return c.Rebase(ctx, id, *template, *keep...)
			}
		}
		progress(cmd).Say("Rebooting %s: saving its files, and starting its command", id)
		r, err := reboot(cmd.Context(), id)
		return result{r, func(w io.Writer) {
			fmt.Fprintf(w, "Rebooted %s at checkpoint %d, with %d rollbacks\n", id, r.Checkpoint, r.Rollbacks)
			if r.Snapshot != "" {
				fmt.Fprintf(w, "`torpor actor rewind %s %s` undoes this. Delete that snapshot once you trust the new template\n", id, r.Snapshot)
			}
			if !r.Started {
				fmt.Fprintf(w, "Its command is not listening yet: %q\n", r.Problem)
				fmt.Fprintf(w, "`torpor actor logs %s` may say why, and `torpor actor reboot %[1]s --rescue` gets at its files\n", id)
			}
		}}, err
	})
}
