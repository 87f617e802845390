package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorRewindCommand) }

func actorRewindCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rewind ID (SNAPSHOT | --checkpoint N)",
		Short: "Take an actor back to one of its snapshots, under the same id",
		Long: `Take an actor back to one of its snapshots: its memory, processes and files. It keeps its id and its URLs.
An actor that keeps crashing can also go back to an earlier checkpoint, which its errors name.
All that it has done since is given up, so make another snapshot first if you may want that.`,
		Example: "  torpor actor rewind work installed\n  torpor actor rewind work --checkpoint 7",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("checkpoint") {
				return takes(1)(cmd, args)
			}
			return takes(2)(cmd, args)
		},
	}
	checkpoint := cmd.Flags().Uint64("checkpoint", 0, "go back to the earlier checkpoint `N`, in place of a snapshot")
	return withClient(cmd, func(c *client.Client, args []string) (_ result, err error) {
		progress(cmd).Say("Rewinding %s", args[0])
		var r client.Rewound
		target := fmt.Sprint("checkpoint ", *checkpoint)
		if len(args) == 1 {
			r, err = c.RewindToCheckpoint(cmd.Context(), args[0], *checkpoint)
		} else {
			target = args[1]
			r, err = c.Rewind(cmd.Context(), args[0], target)
		}
		if err == nil {
			noteAskedRollback(c.URL, args[0], r.Rollbacks)
		}
		return says(r, "Rewound %s to %s, as checkpoint %d, with %d rollbacks", args[0], target, r.Checkpoint, r.Rollbacks), err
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
