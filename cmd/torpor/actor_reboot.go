package main

import (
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
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		id := args[0]
		reboot := c.Reboot
		if *rescue {
			reboot = c.Rescue
		}
		progress(cmd).Say("Rebooting %s: saving its files, and starting its command", id)
		r, err := reboot(cmd.Context(), id)
		return result{r, func(w io.Writer) {
			fmt.Fprintf(w, "Rebooted %s at checkpoint %d, with %d rollbacks\n", id, r.Checkpoint, r.Rollbacks)
			if !r.Started {
				fmt.Fprintf(w, "Its command is not listening yet: %q\n", r.Problem)
				fmt.Fprintf(w, "`torpor actor logs %s` may say why, and `torpor actor reboot %[1]s --rescue` gets at its files\n", id)
			}
		}}, err
	})
}
