package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("", statusCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes, any problems, the actors by tier, and how fast they wake",
		Args:  takes(0),
	}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		nodes, err := c.Nodes(cmd.Context())
		if err != nil {
			return result{}, err
		}
		// The list of nodes matters most when the cluster is in trouble, so the other two calls are not retried.
		once := *c
		once.KeepTrying = oneRound(nil)
		overview, overviewErr := once.Overview(cmd.Context())
		members, membersErr := once.Members(cmd.Context())
		found := problems(slices.Concat(members.Members, members.Missing))
		if membersErr != nil {
			found = append(problems(overview.Problems), fmt.Sprintf("the cluster's members could not be examined: %v", membersErr))
		}
		if members.Unreleased {
			found = append(found, "this restored cluster fires no timers or webhooks: unless it is a drill, run `torpor backup release`")
		}
		value := map[string]any{"nodes": nodes, "overview": overview, "problems": found}
		upgrade := upgradeOf(members)
		if upgrade != nil {
			value["upgrade"] = upgrade
		}
		if overviewErr != nil {
			value["overview"] = nil
		}
		return result{value, func(w io.Writer) {
			counts := map[string]string{}
			for _, n := range overview.Nodes {
				counts[n.Name] = fmt.Sprintf("%d\t%d", n.Stopped, n.Waiting)
			}
			fmt.Fprintln(w, "NODE\tWORKERS\tFREE\tSTATE\tWAITING\tIN LINE")
			for _, n := range nodes {
				fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%s\n", n.Name, n.Workers, n.FreeWorkers, n.State, cmp.Or(counts[n.Name], "-\t-"))
			}
			for _, m := range members.Missing {
				fmt.Fprintf(w, "%s\t-\t-\t%s\t-\t-\n", m.Name, m.State)
			}
			if len(found) > 0 {
				fmt.Fprintf(w, "\nPROBLEMS\n%s\n", strings.Join(found, "\n"))
			}
			if upgrade != nil {
				upgrade.write(w)
			}
			if overviewErr != nil {
				fmt.Fprintf(w, "\nThere are no figures for actors just now: %v\n", overviewErr)
				return
			}
			writeOverview(w, overview)
			fmt.Fprintf(w, "\n%d requests are held. The dashboard is at %s/dashboard/\n", overview.Queues.Held, c.URL)
		}}, nil
	})
}

func writeOverview(w io.Writer, overview client.Overview) {
	count := func(name string, n int64) string {
		if overview.Actors.Stale && (name == "registered" || name == "stored") {
			return "unknown"
		}
		if slices.Contains(overview.Actors.Estimated, name) {
			return "about " + humanize.Comma(n)
		}
		return humanize.Comma(n)
	}
	a := overview.Actors
	fmt.Fprintf(w, "\nACTORS\tRUNNING\tWAITING\tIN MEMORY\tON DISK\tSTORED OR NEVER RUN\n%s\t%d\t%d\t%s\t%s\t%s\n",
		count("registered", a.Registered), a.Running, a.Waiting,
		count("memory", a.Memory), count("disk", a.Disk), count("stored", a.Stored))
	fmt.Fprintln(w, "\nWAKES FROM\tIN THE LAST MINUTE\tP50\tP99")
	for _, wakes := range overview.Wakes {
		if wakes.Count > 0 || wakes.From == "all" {
			fmt.Fprintf(w, "%s\t%d\t%.1f ms\t%.1f ms\n", wakes.From, wakes.Count, wakes.P50, wakes.P99)
		}
	}
}
