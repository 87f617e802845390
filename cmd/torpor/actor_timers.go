package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorTimersCommand) }

func actorTimersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "timers ID", Short: "List an actor's timers, without waking it", Args: takes(1)}
	cancel := cmd.Flags().String("cancel", "", "first cancel the guest's timer of this `NAME`")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		if *cancel != "" {
			if err := c.CancelTimer(cmd.Context(), args[0], *cancel); err != nil {
				return result{}, err
			}
		}
		timers, err := c.Timers(cmd.Context(), args[0])
		return result{map[string]any{"timers": timers}, func(w io.Writer) {
			fmt.Fprintln(w, "NAME\tAT\tDO\tFAILED")
			for _, t := range timers {
				fmt.Fprintf(w, "%s\t%s\t%s\t%d\n", t.Name, localTime(t.At), t.Do, t.Failed)
			}
		}}, err
	})
}
