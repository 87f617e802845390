package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func init() { register("", readyCommand) }

func readyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ready",
		Short: "Say whether every process of the cluster serves, so that one may be restarted",
		Long: "Say whether every registry member, store server and live node serves, so that one may be restarted.\n" +
			"It fails if not, while the store is full or refuses saves, and until every pack has all its copies, which it has the nodes count.\n" +
			"It also fails if a node has died, unless --nodes says how many are enough. Only --nodes misses one that was stopped.\n" +
			"With --machine or --zone, it says only whether all the processes there may stop, and others may be down.",
		Args: takes(0),
	}
	timeout := cmd.Flags().Duration("wait", 0, "keep looking for this long")
	nodes := cmd.Flags().Uint("nodes", 1, "fail unless this `number` of nodes take actors")
	machine := cmd.Flags().String("machine", "", "say whether the machine of this `name` may stop")
	zone := cmd.Flags().String("zone", "", "say whether the zone of this `name` may stop")
	cmd.MarkFlagsMutuallyExclusive("machine", "zone")
	var verdict error
	withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		c.KeepTrying = oneRound(otherRouters(c.URL)) // The loop below does the waiting.
		ctx := cmd.Context()
		deadline := time.Now().Add(*timeout)
		look := func() (client.Members, []string, error) {
			if cmd.Flags().Changed("machine") || cmd.Flags().Changed("zone") {
				found, err := c.MayStop(ctx, *machine, *zone)
				return found, found.Obstacles, err
			}
			found, err := c.Census(ctx)
			counted := slices.Clone(found.Members)
			for _, m := range found.Missing {
				if m.State == "down" && !cmd.Flags().Changed("nodes") {
					m.Problem += ": start it, or run `torpor node drain --force " + m.Name + "` if it is gone for good"
					counted = append(counted, m)
				}
			}
			return found, append(problems(counted), found.Obstacles...), err
		}
		for {
			found, obstacles, err := look()
			verdict = cmp.Or(err, whyNotReady(found.Members, obstacles, int(*nodes)))
			code := client.Code(err)
			refused := code != "" && code != client.NotDelivered && code != client.Unconfirmed
			if verdict == nil || time.Now().After(deadline) || ctx.Err() != nil || refused {
				found.Ready = verdict == nil
				return result{found, func(w io.Writer) {
					fmt.Fprintln(w, "ROLE\tNAME\tADDRESS\tSTATE")
					for _, m := range slices.Concat(found.Members, found.Missing) {
						fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", m.Role, m.Name, m.Addr, m.State)
					}
				}}, err
			}
			progress(cmd).Say("Waiting: %v", verdict)
			_ = wait.Sleep(ctx, 250*time.Millisecond) // If ctx has ended, the next round returns.
		}
	})
	// The verdict is returned here, so that the table is printed even if the cluster is not ready.
	cmd.PostRunE = func(*cobra.Command, []string) error { return verdict }
	return cmd
}

// whyNotReady returns nil if there is no obstacle, and at least the given number of nodes serve.
func whyNotReady(members []client.Member, obstacles []string, nodes int) (err error) {
	for _, obstacle := range obstacles {
		err = errors.Join(err, errors.New(obstacle))
	}
	serving := 0
	for _, m := range members {
		if m.Role == "node" && m.State == "serving" {
			serving++
		}
	}
	if serving < nodes {
		return errors.Join(err, fmt.Errorf("%d nodes take actors, and --nodes is %d", serving, nodes))
	}
	return err
}

// problems says what is wrong with each process. If that leaves the store unable to take checkpoints, it says so first.
func problems(members []client.Member) []string {
	found := []string{}
	storeServers := map[string]int{} // This counts the servers in each state.
	for _, m := range members {
		if m.Problem != "" {
			found = append(found, fmt.Sprintf("%s %s: %s", m.Role, m.Name, m.Problem))
		}
		if m.Role == "store" && m.Name != actor.FolderStore && m.Name != actor.BucketStore {
			storeServers[m.State]++
		}
	}
	serving := storeServers["serving"] + storeServers["filling"]
	full := storeServers["full"]
	down := storeServers["down"]
	if serving >= actor.Copies || full+down == 0 {
		return found
	}
	cause := "too few store servers serve"
	if serving+full >= actor.Copies {
		cause = "the store is full"
	}
	summary := fmt.Sprintf("%s, so no actor can be saved: a checkpoint needs %d servers, and %d serve, %d are full and %d are down",
		cause, actor.Copies, serving, full, down)
	return append([]string{summary}, found...)
}
