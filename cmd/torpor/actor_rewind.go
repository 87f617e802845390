package main

import (
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorRewindCommand) }

func actorRewindCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rewind ID SNAPSHOT",
		Short: "Take an actor back to one of its snapshots, under the same id",
		Long: `Take an actor back to one of its snapshots: its memory, processes and files. It keeps its id and its URLs.
All that it has done since is given up, so make another snapshot first if you may want that.`,
		Example: "  torpor actor rewind work installed",
		Args:    takes(2),
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		progress(cmd).Say("Rewinding %s", args[0])
		r, err := c.Rewind(cmd.Context(), args[0], args[1])
		if err == nil {
			noteAskedRollback(c.URL, args[0], r.Rollbacks)
		}
		return says(r, "Rewound %s to %s, as checkpoint %d, with %d rollbacks", args[0], args[1], r.Checkpoint, r.Rollbacks), err
	})
}

// noteAskedRollback spares this command's caller the warning of a rollback that it has asked for.
func noteAskedRollback(cluster, id string, count uint64) {
	swapSeenRollbacks(cluster, id+" asked", count)
}

// wasAskedFor reports, once, whether noteAskedRollback was given this count.
func wasAskedFor(cluster, id string, count uint64) bool {
	asked, _ := swapSeenRollbacks(cluster, id+" asked", 0)
	return asked == count
}
