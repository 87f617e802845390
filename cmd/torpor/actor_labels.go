package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
)

func init() { register("actor", actorLabelCommand, actorExpireCommand) }

// parseLabels reads the values of a flag, or arguments, that are KEY=VALUE.
func parseLabels(pairs []string) (map[string]string, error) {
	if slices.Contains(pairs, "") {
		return nil, usageError("a label is empty: write KEY=VALUE")
	}
	return actor.ParseLabels(strings.Join(pairs, ","))
}

// filterFlags adds the flags that select actors. The function that it returns reads them.
func filterFlags(cmd *cobra.Command) func() (client.Filter, error) {
	var f client.Filter
	flags := cmd.Flags()
	flags.StringVar(&f.Prefix, "prefix", "", "only those whose ids begin with this `text`")
	flags.StringArrayVar(&f.Labels, "label", nil, "only those that have `KEY=VALUE`; may be repeated, with the rarest first")
	flags.StringVar(&f.Template, "template", "", "only those of the template of this `name`")
	flags.StringVar(&f.State, "state", "", "only those that are running, waiting or asleep")
	flags.DurationVar(&f.UnusedFor, "unused-for", 0, "only those that have had no work for so long")
	return func() (client.Filter, error) {
		empty := map[string]bool{"prefix": f.Prefix == "", "template": f.Template == "", "state": f.State == "", "unused-for": f.UnusedFor == 0}
		for name, isEmpty := range empty {
			if isEmpty && flags.Changed(name) {
				return f, usageError("--%s would select every actor\nGive it a value, or leave it out", name)
			}
		}
		_, err := parseLabels(f.Labels)
		return f, err
	}
}

func actorLabelCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "label ID [KEY=VALUE]... [--remove KEY]...", Short: "Change an actor's labels, without waking it"}
	cmd.Example = "  torpor actor label alice plan=pro --remove trial"
	remove := cmd.Flags().StringArray("remove", nil, "take off the label of this `key`; may be repeated")
	cmd.Args = func(_ *cobra.Command, args []string) error {
		if len(args) == 0 || len(args)+len(*remove) < 2 {
			return usageError("give an actor, and a label to set or to remove\nUsage: %s", cmd.UseLine())
		}
		return nil
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		labels, err := parseLabels(args[1:])
		if err != nil {
			return result{}, err
		}
		a, err := c.SetLabels(cmd.Context(), args[0], labels, *remove...)
		return says(a, "The labels of %s are: %s", a.ID, cmp.Or(describeLabels(a.Labels), "none")), err
	})
}

func describeLabels(labels map[string]string) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		pairs = append(pairs, key+"="+labels[key])
	}
	return strings.Join(pairs, ", ")
}

func actorExpireCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "expire ID (DURATION | never)", Short: "Have an actor deleted after some time from now", Args: takes(2)}
	cmd.Example = "  torpor actor expire alice 72h"
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		if args[1] == "never" {
			a, err := c.SetTTL(cmd.Context(), args[0], client.Never)
			return says(a, "Actor %s has no expiry", a.ID), err
		}
		ttl, err := time.ParseDuration(args[1])
		if err != nil || ttl <= 0 {
			return result{}, usageError("give a duration above zero, such as 90m or 72h, or else never")
		}
		a, err := c.SetTTL(cmd.Context(), args[0], ttl)
		return says(a, "Actor %s will be deleted at %s", a.ID, localTime(a.Expires)), err
	})
}

func writeLabelling(w io.Writer, l client.Labelling) {
	if len(l.Labels) > 0 {
		fmt.Fprintf(w, "Its labels are %s\n", describeLabels(l.Labels))
	}
	if !l.Expires.IsZero() {
		fmt.Fprintf(w, "It will be deleted at %s\n", localTime(l.Expires))
	}
}
