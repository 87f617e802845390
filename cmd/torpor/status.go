package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("", statusCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show the live nodes and their workers", Args: takes(0)}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		nodes, err := c.Nodes(cmd.Context())
		return result{map[string]any{"nodes": nodes}, func(w io.Writer) {
			fmt.Fprintln(w, "NODE\tWORKERS\tFREE\tSTATE")
			for _, n := range nodes {
				fmt.Fprintf(w, "%s\t%d\t%d\t%s\n", n.Name, n.Workers, n.FreeWorkers, n.State)
			}
		}}, err
	})
}
