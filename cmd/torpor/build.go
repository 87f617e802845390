package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/client"
)

// rebootsAtOnce is a guess at what a small cluster can boot without keeping its users' requests waiting.
const rebootsAtOnce = 8

func init() {
	register("", group("build", "Find the actors on old sandbox builds, and retire those builds"))
	register("build", buildListCommand, buildActorsCommand, buildRetireCommand, buildUnretireCommand)
}

// buildRow is a build, with a count of its actors if it is old.
type buildRow struct {
	client.Build
	Actors *int `json:"actors,omitempty"`
}

func buildListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the sandbox builds, and count the actors on the old ones",
		Args:  takes(0),
	}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		progress(cmd).Say("Looking at every actor")
		rows, err := buildRows(cmd.Context(), c)
		return result{map[string]any{"builds": rows}, func(w io.Writer) {
			fmt.Fprintln(w, "BUILD\tSTATE\tACTORS\tTEMPLATES")
			for _, row := range rows {
				state := fmt.Sprintf("newest on %d nodes", len(row.NewestOn))
				actors := "-"
				if row.Actors != nil {
					state, actors = "old", fmt.Sprint(*row.Actors)
				}
				if row.Retired {
					state = "retired"
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", row.ID, state, actors, cmp.Or(strings.Join(row.Templates, ", "), "-"))
			}
		}}, err
	})
}

// buildRows lists the builds that the cluster knows, and any other that an actor's memory still needs.
func buildRows(ctx context.Context, c *client.Client) (rows []buildRow, _ error) {
	builds, err := c.Builds(ctx)
	if err != nil {
		return nil, err
	}
	counts := map[string]int{}
	for a, err := range c.ActorsOnBuild(ctx, client.OldBuilds) {
		if err != nil {
			return nil, err
		}
		counts[a.Build]++
		if !slices.ContainsFunc(builds, func(b client.Build) bool { return b.ID == a.Build }) {
			builds = append(builds, client.Build{ID: a.Build, NewestOn: []string{}, Templates: []string{}})
		}
	}
	for _, b := range builds {
		row := buildRow{Build: b}
		if len(b.NewestOn) == 0 {
			row.Actors = new(counts[b.ID])
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func buildActorsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "actors BUILD",
		Short: "List the actors whose memory needs a build. `old` stands for every old one",
		Args:  takes(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		actors := []client.Actor{}
		for a, err := range c.ActorsOnBuild(cmd.Context(), args[0]) {
			if err != nil {
				return result{}, err
			}
			actors = append(actors, a)
		}
		return result{map[string]any{"actors": actors}, func(w io.Writer) { writeActors(w, actors...) }}, nil
	})
}

func buildRetireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "retire BUILD",
		Short: "Have every node refuse to wake an actor on a sandbox build",
		Long: "Have every node refuse to wake an actor on a sandbox build. Its actors keep their memory,\n" +
			"and their requests are refused until they are rebooted. One that is running goes on until it sleeps.",
		Args: takes(1),
	}
	// --reboot empties a retired build at once, so that it can be removed. It is off because its actors lose their memory. Turn it on
	// when the build must go, as for a flaw in its security. Its gain was not measured. See journal/reboot.md.
	reboot := cmd.Flags().Bool("reboot", false, "also reboot every actor on it, which gives up their memory and keeps their files")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		build := args[0]
		if err := c.RetireBuild(cmd.Context(), build); err != nil {
			return result{}, err
		}
		if !*reboot {
			return says(map[string]any{"retired": build},
				"Retired build %s. `torpor build actors %[1]s` lists those that need a reboot", build), nil
		}
		rebooted, err := rebootAll(cmd, c, build)
		return says(map[string]any{"retired": build, "rebooted": rebooted}, "Retired build %s, and rebooted %d actors", build, rebooted), err
	})
}

// rebootAll reboots every actor on a build. It goes on past an actor that fails, so that one cannot keep the rest on the
// old build.
func rebootAll(cmd *cobra.Command, c *client.Client, build string) (rebooted int, _ error) {
	var mu sync.Mutex
	var failed int
	var firstFailure, listFailure error
	var work errgroup.Group
	work.SetLimit(rebootsAtOnce)
	for a, err := range c.ActorsOnBuild(cmd.Context(), build) {
		if err != nil {
			listFailure = err
			break
		}
		work.Go(func() error {
			// The listing may be minutes old, and the actor's owner may have rebooted or replaced it since.
			_, err := c.RebootIfOnBuild(cmd.Context(), a.ID, build)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				rebooted++
				progress(cmd).Say("Rebooted %d actors", rebooted)
			} else if code := client.Code(err); code != client.NotFound && code != client.Conflict {
				failed++
				firstFailure = cmp.Or(firstFailure, fmt.Errorf("%s: %w", a.ID, err))
			}
			return nil
		})
	}
	_ = work.Wait() // No goroutine returns an error: each has recorded its own.
	if failed > 0 {
		firstFailure = fmt.Errorf("%d actors were rebooted, and %d were not, such as %w", rebooted, failed, firstFailure)
	}
	return rebooted, errors.Join(listFailure, firstFailure)
}

func buildUnretireCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "unretire BUILD",
		Short: "Let nodes wake actors on a sandbox build again",
		Args:  takes(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		err := c.UnretireBuild(cmd.Context(), args[0])
		return says(map[string]string{"unretired": args[0]}, "Build %s is no longer retired", args[0]), err
	})
}
