package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorForkCommand, actorSnapshotCommand) }

// sharedSecrets is the warning in the help of both fork and snapshot.
const sharedSecrets = `Each copy knows the keys that this one has made. The secure random generators of OpenSSL,
Node and Python are seeded again in it, and other generators repeat.`

func actorForkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "fork ID NEW...",
		Short: "Make new actors with this one's memory, processes and files",
		Long:  "Make new actors with this one's memory, processes and files. It runs on, or sleeps on.\n\n" + sharedSecrets,
		Args:  func(cmd *cobra.Command, args []string) error { return takes(2)(cmd, args[:min(len(args), 2)]) },
	}
	readLimits := limitFlags(cmd)
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		if cmd.Flags().Changed("privileged") && (slices.Contains(args[1:], "false") || slices.Contains(args[1:], "true")) {
			return result{}, usageError("true or false would be the id of a fork: write --privileged=false, or --privileged alone")
		}
		progress(cmd).Say("Saving %s, to fork it", args[0])
		limits, _ := readLimits()
		f, err := c.ForkWithLimits(cmd.Context(), args[0], limits, args[1:]...)
		warnOfForkedRollback(cmd, c, args[0], f, err)
		return says(f, "Forked %s at checkpoint %d into %s", args[0], f.Checkpoint, strings.Join(args[1:], ", ")), err
	})
}

func actorSnapshotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshot ID TEMPLATE",
		Short: "Make a warm template of an actor as it is now",
		Long:  "Make a warm template of an actor as it is now. It runs on, or sleeps on.\n\n" + sharedSecrets,
		Args:  takes(2),
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		progress(cmd).Say("Saving %s, to make a template of it", args[0])
		f, err := c.Snapshot(cmd.Context(), args[0], args[1])
		warnOfForkedRollback(cmd, c, args[0], f, err)
		return says(f, "Made template %s of %s at checkpoint %d", args[1], args[0], f.Checkpoint), err
	})
}

// warnOfForkedRollback prints a warning if the source has been rolled back since this caller last met it. No copy would tell of that.
func warnOfForkedRollback(cmd *cobra.Command, c *client.Client, id string, f client.Forked, err error) {
	if err != nil {
		return
	}
	if last, known := swapSeenRollbacks(c.URL, id, f.Rollbacks); known && f.Rollbacks > last && !wasAskedFor(c.URL, id, f.Rollbacks) {
		fmt.Fprintf(cmd.ErrOrStderr(), sinceYourLast, id)
	}
}
