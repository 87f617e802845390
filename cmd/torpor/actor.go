package main

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/template/base"
)

func init() {
	register("", group("actor", "Manage and call actors"))
	register("actor", actorCreateCommand, actorListCommand, actorShowCommand, actorCallCommand,
		actorPauseCommand, actorResumeCommand, actorPrefetchCommand, actorDeleteCommand)
}

func actorCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create ID [--template NAME]",
		Short: "Register an actor. It costs nothing until its first request",
		Args:  takes(1),
	}
	template := cmd.Flags().String("template", base.Name, "the template that it starts from")
	count := cmd.Flags().Uint("count", 0, "register `N` actors, called ID-0, ID-1 and so on")
	readLimits := limitFlags(cmd)
	labels := cmd.Flags().StringArray("label", nil, "give it the label `KEY=VALUE`; may be repeated")
	ttl := cmd.Flags().Duration("ttl", 0, "delete it after so long (default: never)")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		limits, limited := readLimits()
		if limited && cmd.Flags().Changed("count") {
			return result{}, usageError("--count takes no limits: give them to the template")
		}
		if cmd.Flags().Changed("ttl") && *ttl <= 0 {
			return result{}, usageError("--ttl must be above zero")
		}
		options := client.ActorOptions{Limits: limits, TTL: *ttl}
		var err error
		if options.Labels, err = parseLabels(*labels); err != nil {
			return result{}, err
		}
		if *template == base.Name {
			progress(cmd).Say("Creating %s. A cluster's first actor of %s waits while that template is made", args[0], base.Name)
		}
		if cmd.Flags().Changed("count") {
			return createActors(cmd, c, args[0], int(*count), *template, options)
		}
		a, isNew, err := c.EnsureActor(cmd.Context(), args[0], *template, options)
		value := map[string]string{"id": args[0], "template": *template}
		switch {
		case isNew:
			return says(value, "Created actor %s from %s", args[0], *template), err
		case a.Expires.IsZero():
			return says(value, "Actor %s exists already, from %s", args[0], *template), err
		}
		value["expires"] = a.Expires.Format(time.RFC3339Nano)
		return says(value, "Actor %s exists already, from %s, and will be deleted at %s", args[0], *template, localTime(a.Expires)), err
	})
}

// createActors registers count actors, called prefix-0, prefix-1 and so on. It sends a batch at a time, so that it can show
// progress.
func createActors(cmd *cobra.Command, c *client.Client, prefix string, count int, template string, o client.ActorOptions) (result, error) {
	if count < 1 {
		return result{}, usageError("--count must be 1 or more")
	}
	const batchSize = 1000 // This is the most that one call of the API takes.
	for done := 0; done < count; {
		ids := make([]string, min(batchSize, count-done))
		for i := range ids {
			ids[i] = fmt.Sprintf("%s-%d", prefix, done+i)
		}
		if err := c.CreateActorsWith(cmd.Context(), ids, template, o); err != nil {
			if done > 0 && !wantsJSON(cmd) {
				fmt.Fprintf(cmd.ErrOrStderr(), "At least %d were created. The same command makes the rest.\n", done)
			}
			return result{}, err
		}
		done += len(ids)
		progress(cmd).Say("Created %d of %d actors", done, count)
	}
	created := map[string]any{"count": count, "template": template}
	return says(created, "Created actors %s-0 to %[1]s-%d from %s", prefix, count-1, template), nil
}

func actorListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List actors, a page at a time", Args: takes(0)}
	limit := cmd.Flags().Int("limit", 100, "the most to list, up to 1000")
	after := cmd.Flags().String("after", "", "begin after this `ID`")
	readFilter := filterFlags(cmd)
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		filter, err := readFilter()
		if err != nil {
			return result{}, err
		}
		actors, next, err := c.FindActors(cmd.Context(), filter, *after, min(*limit, 1000))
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
			writeLimits(w, a)
			writeLabelling(w, a.Labelling)
			writeUsage(w, a.Usage)
			for _, restore := range a.Restores {
				fmt.Fprintln(w, "It", describeRestore(restore))
			}
			for _, lost := range actor.Without(a.Lost, a.InPart) {
				fmt.Fprintf(w, "A crash lost requests %d to %d\n", lost.First, lost.Last)
			}
			for _, part := range a.InPart {
				fmt.Fprintf(w, "A crash undid only a part of requests %d to %d: check their work before you send them again\n", part.First, part.Last)
			}
			if loop := a.CrashLoop; loop != nil {
				fmt.Fprintf(w, "It crashes at each wake, %d times so far: %q\n", loop.Crashes, loop.Cause)
				if loop.NeedsReboot {
					fmt.Fprintf(w, "It is not woken again. To keep its files and start it afresh: torpor actor reboot %s\n", a.ID)
				}
				for _, n := range loop.Fallbacks {
					fmt.Fprintf(w, "To go back to checkpoint %d: torpor actor rewind %s --checkpoint %[1]d\n", n, a.ID)
				}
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
		drops := map[string]client.Drop{"": client.DropNothing, "memory": client.DropMemory, "all": client.DropAll}
		what, ok := drops[*drop]
		if !ok {
			return result{}, usageError("write --drop or --drop=memory")
		}
		progress(cmd).Say("Pausing %s: waiting for its requests, and saving it", args[0])
		p, err := c.Pause(cmd.Context(), args[0], what)
		return says(p, "Paused %s at checkpoint %d, with %d rollbacks", args[0], p.Checkpoint, p.Rollbacks), err
	})
}

func actorResumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume ID", Short: "Wake an actor ahead of need", Args: takes(1)}
	node := cmd.Flags().String("node", "", "wake it on this node, moving it if need be")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		progress(cmd).Say("Waking %s", args[0])
		if err := c.Resume(cmd.Context(), args[0], *node); err != nil {
			return result{}, err
		}
		a, err := c.Actor(cmd.Context(), args[0])
		return result{a, func(w io.Writer) { writeActors(w, a) }}, err
	})
}

func actorPrefetchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prefetch ID",
		Short: "Bring an actor into RAM for a request that is coming",
		Args:  takes(1),
	}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		err := c.Prefetch(cmd.Context(), args[0])
		return says(map[string]string{"id": args[0]}, "Asked for %s to be brought into RAM", args[0]), err
	})
}

func actorDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete ID", Short: "End an actor, and free its storage", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		err := c.DeleteActor(cmd.Context(), args[0])
		return says(map[string]string{"deleted": args[0]}, "Deleted actor %s", args[0]), err
	})
}
