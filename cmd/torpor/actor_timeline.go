package main

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
)

func init() { register("actor", actorTimelineCommand) }

func actorTimelineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "timeline ID",
		Short: "Show an actor's latest wakes, checkpoints, moves and rollbacks",
		Args:  takes(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		t, err := c.Timeline(cmd.Context(), args[0])
		return result{t, func(w io.Writer) {
			if len(t.Stays) == 0 {
				fmt.Fprintf(w, "Actor %s has not run yet\n", args[0])
				return
			}
			fmt.Fprintln(w, "BEGAN\tNODE\tWOKE FROM\tEPOCHS\tREQUESTS\tCHECKPOINT\tEND")
			for _, entry := range t.Stays {
				writeTimelineEntry(w, entry)
			}
		}}, err
	})
}

func writeTimelineEntry(w io.Writer, entry client.Stay) {
	var wakes []string
	for _, tier := range actor.Tiers {
		if n := entry.Wakes[tier]; n == 1 {
			wakes = append(wakes, tier)
		} else if n > 1 {
			wakes = append(wakes, fmt.Sprintf("%s (%d)", tier, n))
		}
	}
	node := cmp.Or(entry.Node, "-")
	requests := "-"
	end := cmp.Or(strings.ReplaceAll(entry.End, "_", " "), "-")
	if entry.MovedFrom != "" {
		node = entry.MovedFrom + " -> " + node
	}
	if entry.Requests != nil {
		requests = span(entry.Requests.First, entry.Requests.Last)
	}
	if entry.Cause != "" {
		end += fmt.Sprintf(" (%q)", entry.Cause)
	}
	if entry.RolledBack {
		end += ", rolled back"
	}
	if entry.Lost != nil {
		end += ", lost " + span(entry.Lost.First, entry.Lost.Last)
	}
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", localTime(entry.Began), node, cmp.Or(strings.Join(wakes, ", "), "-"),
		span(entry.FirstEpoch, entry.LastEpoch), requests, entry.Checkpoint, end)
}

// span formats a range of numbers as "3-7", or as "3" if it holds only one.
func span[N ~uint64](first, last N) string {
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprintf("%d-%d", first, last)
}
