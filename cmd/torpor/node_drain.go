package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func init() { register("node", nodeDrainCommand, nodeUndrainCommand) }

func nodeDrainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain NAME",
		Short: "Have a node hand its actors over and take no more, and wait until it has none",
		Long: `Have a node hand its actors over and take no more, and wait until it has none.

Requests in progress are finished first. An actor with a hold goes on with it on another node.
The node goes on draining if this command is stopped, and stays drained through a restart, until ` + "`torpor node undrain`.",
		Args: takes(1),
	}
	streams := cmd.Flags().Duration("streams", 30*time.Second, "how long open streams may go on before they are cut")
	// --force empties the last node that serves. It is off because no actor can then be woken. Turn it on to bring the whole cluster
	// to rest. It has no gain to measure. See journal/drain.md.
	force := cmd.Flags().Bool("force", false, "drain even the last node that serves, or dismiss one that is gone for good")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		ctx := cmd.Context()
		n, err := c.Drain(ctx, args[0], *streams, *force)
		for err == nil && n.State != "drained" {
			news := fmt.Sprintf("%s has %d actors left", n.Name, n.ActorsLeft)
			switch n.State {
			case "dismissed":
				return says(n, "%s is no longer expected back. If it does start again, it takes actors", n.Name), nil
			case "serving":
				return result{}, fmt.Errorf("the drain of %s has been undone", n.Name)
			case "unreachable":
				news = n.Name + " does not answer"
			}
			progress(cmd).Say("%s", news)
			_ = wait.Sleep(ctx, 200*time.Millisecond) // If ctx has ended, the next call fails.
			n, err = c.Node(ctx, args[0])
		}
		if ctx.Err() != nil {
			err = fmt.Errorf("%s may still be draining: run this again to wait, or `torpor node undrain %[1]s`", args[0])
		}
		return says(n, "%s is drained, and may be stopped", n.Name), err
	})
}

func nodeUndrainCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "undrain NAME", Short: "Have a drained node take actors again", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		n, err := c.Undrain(cmd.Context(), args[0])
		return says(n, "%s takes actors again", n.Name), err
	})
}
