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
	fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%d\t%s\n", localTime(s.Began), node, cmp.Or(strings.Join(wakes, ", "), "-"),
		span(s.FirstEpoch, s.LastEpoch), requests, s.Checkpoint, end)
}

func span[N ~uint64](first, last N) string {
	if first == last {
		return fmt.Sprint(first)
	}
	return fmt.Sprintf("%d-%d", first, last)
}
