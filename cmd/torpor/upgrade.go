package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
)

func init() {
	register("", group("upgrade", "End a rolling upgrade"))
	register("upgrade", upgradeFinishCommand)
}

func upgradeFinishCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finish",
		Short: "Raise the cluster's format to that of its programs, after which the upgrade cannot be undone",
		Long: `Raise the cluster's format to that of its programs, after which the upgrade cannot be undone.

It fails, and names them, while any node, registry member or store server is down or runs an earlier Torpor.`,
		Args: takes(0),
	}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		format, err := c.FinishUpgrade(cmd.Context())
		return says(map[string]int{"format": format}, "The cluster has format %d", format), err
	})
}

// upgradeState is the part of `torpor status` that shows an unfinished upgrade.
type upgradeState struct {
	Format int      `json:"format"`
	Newest int      `json:"newest"`
	Behind []string `json:"behind"`
}

// upgradeOf returns nil if every process that answers has the cluster's format.
func upgradeOf(cluster client.Members) *upgradeState {
	if !slices.ContainsFunc(cluster.Members, func(m client.Member) bool { return m.Format != 0 && m.Format != cluster.Format }) {
		return nil
	}
	newest, behind := actor.Behind(slices.Concat(cluster.Members, cluster.Missing))
	return &upgradeState{cluster.Format, newest, behind}
}

func (u *upgradeState) write(w io.Writer) {
	fmt.Fprintf(w, "\nUPGRADE\nThe cluster has format %d, and its newest program has format %d.\n", u.Format, u.Newest)
	for _, line := range u.Behind {
		fmt.Fprintln(w, line)
	}
	if len(u.Behind) == 0 {
		fmt.Fprintln(w, "Every process is upgraded. You can still go back, until you run `torpor upgrade finish`.")
	}
}
