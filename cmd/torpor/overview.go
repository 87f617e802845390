package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
)

func init() {
	register("", overviewCommand)
	register("actor", actorTimelineCommand)
}

func overviewCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "overview", Short: "Show actors by tier, wake latency and queues, as the dashboard does", Args: takes(0)}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		o, err := c.Overview(cmd.Context())
		return result{o, func(w io.Writer) {
			count := func(name string, n int64) string {
				if slices.Contains(o.Actors.Estimated, name) {
					return "about " + humanize.Comma(n)
				}
				return humanize.Comma(n)
			}
			a := o.Actors
			fmt.Fprintf(w, "ACTORS\tRUNNING\tIN MEMORY\tON DISK\tSTORED OR NEVER RUN\n%s\t%d\t%s\t%s\t%s\n",
				count("registered", a.Registered), a.Running, count("memory", a.Memory), count("disk", a.Disk), count("stored", a.Stored))
			if a.Stale {
				fmt.Fprintln(w, "The registry has not answered yet, so the first and the last are out of date.")
			}
			fmt.Fprintln(w, "\nWAKES FROM\tIN THE LAST MINUTE\tP50\tP99")
			for _, wakes := range o.Wakes {
				if wakes.Count > 0 || wakes.From == "all" {
					fmt.Fprintf(w, "%s\t%d\t%.1f ms\t%.1f ms\n", wakes.From, wakes.Count, wakes.P50, wakes.P99)
				}
			}
			fmt.Fprintln(w, "\nNODE\tSTATE\tWORKERS\tRUNNING\tWAITING\tFROZEN")
			for _, n := range o.Nodes {
				fmt.Fprintf(w, "%s\t%s\t%d\t%d\t%d\t%d\n", n.Name, n.State, n.Workers, len(n.Running), n.Waiting, n.Frozen)
			}
			fmt.Fprintf(w, "\n%d requests are held. The dashboard is at %s/dashboard/\n", o.Queues.Held, c.URL)
		}}, err
	})
}

func actorTimelineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "timeline ID", Short: "Show an actor's latest wakes, checkpoints, moves and rollbacks", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		t, err := c.Timeline(cmd.Context(), args[0])
		return result{t, func(w io.Writer) {
			if len(t.Stays) == 0 {
				fmt.Fprintf(w, "Actor %s has not run yet\n", args[0])
				return
			}
			fmt.Fprintln(w, "BEGAN\tNODE\tWOKE FROM\tEPOCHS\tREQUESTS\tCHECKPOINT\tEND")
			for _, s := range t.Stays {
				writeStay(w, s)
			}
		}}, err
	})
}

func writeStay(w io.Writer, s client.Stay) {
	var wakes []string
	for _, tier := range actor.Tiers {
		if n := s.Wakes[tier]; n == 1 {
			wakes = append(wakes, tier)
		} else if n > 1 {
			wakes = append(wakes, fmt.Sprintf("%s (%d)", tier, n))
		}
	}
	node, requests, end := cmp.Or(s.Node, "-"), "-", cmp.Or(strings.ReplaceAll(s.End, "_", " "), "-")
	if s.MovedFrom != "" {
		node = s.MovedFrom + " -> " + node
	}
	if s.Requests != nil {
		requests = span(s.Requests.First, s.Requests.Last)
	}
	if s.Cause != "" {
		end += fmt.Sprintf(" (%q)", s.Cause)
	}
	if s.RolledBack {
		end += ", rolled back"
	}
	if s.Lost != nil {
		end += ", lost " + span(s.Lost.First, s.Lost.Last)
	}
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", s.Began.Local().Format(time.DateTime), node, cmp.Or(strings.Join(wakes, ", "), "-"),
		span(s.FirstEpoch, s.LastEpoch), requests, s.Checkpoint, end)
}

func span[N ~uint64](first, last N) string {
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprintf("%d-%d", first, last)
}
