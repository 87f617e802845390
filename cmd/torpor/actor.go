package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/base"
)

func init() {
	register("", group("actor", "Manage and call actors"))
	register("actor", actorCreateCommand, actorListCommand, actorShowCommand, actorCallCommand,
		actorPauseCommand, actorResumeCommand, actorDeleteCommand)
}

func actorCreateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create ID --template NAME", Short: "Register an actor. It costs nothing until its first request", Args: takes(1)}
	template := cmd.Flags().String("template", "", "the template that it starts from")
	count := cmd.Flags().Int("count", 0, "register this many, called ID-0, ID-1 and so on")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		if *template == "" {
			return result{}, errors.New("give --template: `torpor template list` shows them")
		}
		if *template == base.Name {
			defer time.AfterFunc(time.Second, func() {
				fmt.Fprintf(cmd.ErrOrStderr(), "The first actor of %s waits while that template is made, which takes some seconds\n", base.Name)
			}).Stop()
		}
		if *count > 0 {
			ids := make([]string, *count)
			for i := range ids {
				ids[i] = fmt.Sprintf("%s-%d", args[0], i)
			}
			err := c.CreateActors(cmd.Context(), ids, *template)
			return says(map[string]any{"count": *count, "template": *template}, "Created actors %s to %s", ids[0], ids[*count-1]), err
		}
		err := c.CreateActor(cmd.Context(), args[0], *template)
		return says(map[string]string{"id": args[0], "template": *template}, "Created actor %s", args[0]), err
	})
}

func actorListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List actors, a page at a time", Args: takes(0)}
	limit := cmd.Flags().Int("limit", 100, "the most to list")
	after := cmd.Flags().String("after", "", "begin after this `ID`")
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		actors, next, err := c.Actors(cmd.Context(), *after, *limit)
		return result{map[string]any{"actors": actors, "next": next}, func(w io.Writer) {
			writeActors(w, actors...)
			if next != "" {
				fmt.Fprintf(w, "There are more: add --after %s\n", next)
			}
		}}, err
	})
}

func actorShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show ID", Short: "Show an actor without waking it", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		a, err := c.Actor(cmd.Context(), args[0])
		return result{a, func(w io.Writer) {
			writeActors(w, a)
			for _, lost := range a.Lost {
				fmt.Fprintf(w, "A crash lost requests %d to %d\n", lost.First, lost.Last)
			}
			if loop := a.CrashLoop; loop != nil {
				fmt.Fprintf(w, "It crashes at each wake, %d times so far: %s\n", loop.Crashes, loop.Cause)
			}
		}}, err
	})
}

func writeActors(w io.Writer, actors ...client.Actor) {
	fmt.Fprintln(w, "ID\tTEMPLATE\tSTATE\tNODE\tEPOCH\tCHECKPOINT\tROLLBACKS")
	for _, a := range actors {
		fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%d\t%d\t%d\n", a.ID, a.Template, a.State, cmp.Or(a.Node, "-"), a.Epoch, a.Checkpoint, a.Rollbacks)
	}
}

func actorPauseCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "pause ID", Short: "Checkpoint an actor, and free its worker", Args: takes(1)}
	drop := cmd.Flags().String("drop", "", "drop its cached copies too: all, or with --drop=memory only those in RAM")
	cmd.Flags().Lookup("drop").NoOptDefVal = "all"
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		what, ok := map[string]client.Drop{"": client.DropNothing, "memory": client.DropMemory, "all": client.DropAll}[*drop]
		if !ok {
			return result{}, errors.New("write --drop or --drop=memory")
		}
		p, err := c.Pause(cmd.Context(), args[0], what)
		return says(p, "Paused %s at checkpoint %d, with %d rollbacks", args[0], p.Checkpoint, p.Rollbacks), err
	})
}

func actorResumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume ID", Short: "Wake an actor ahead of need", Args: takes(1)}
	node := cmd.Flags().String("node", "", "wake it on this node, moving it if need be")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		if err := c.Resume(cmd.Context(), args[0], *node); err != nil {
			return result{}, err
		}
		a, err := c.Actor(cmd.Context(), args[0])
		return result{a, func(w io.Writer) { writeActors(w, a) }}, err
	})
}

func actorDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete ID", Short: "End an actor, and free its storage", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		return says(map[string]string{"deleted": args[0]}, "Deleted actor %s", args[0]), c.DeleteActor(cmd.Context(), args[0])
	})
}
