package main

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/client"
)

func init() { register("actor", actorLimitCommand) }

// limitFlags adds the flags for an actor's own limits. The function that it returns reads them, and reports whether any was given.
func limitFlags(cmd *cobra.Command) func() (client.Limits, bool) {
	var limits client.Limits
	flags := cmd.Flags()
	flags.Var((*size)(&limits.Memory), "memory", "ceiling on its memory")
	flags.Var((*size)(&limits.Disk), "disk", "ceiling on its files")
	flags.Float64Var(&limits.CPUs, "cpus", 0, "ceiling on its processors")
	flags.StringArrayVar(&limits.AllowEgress, "allow-egress", nil,
		"let it reach `HOST[:PORT]`, in place of all that it reached before; may be repeated. '' allows nothing")
	flags.Var((*headerList)(&limits.EgressHeaders), "egress-header", headerUsage+". It replaces all earlier ones, and '' leaves none")
	privilegedFlag(flags, &limits, "let it run containers and mount file systems, from its next boot. =false takes that away at once")
	flags.Lookup("memory").DefValue = ""
	flags.Lookup("disk").DefValue = ""
	return func() (client.Limits, bool) {
		limits.AllowEgress = slices.DeleteFunc(limits.AllowEgress, func(entry string) bool { return entry == "" })
		return limits, slices.ContainsFunc([]string{"memory", "disk", "cpus", "allow-egress", "egress-header", "privileged"}, flags.Changed)
	}
}

// privilegedFlag adds a switch that sets limits.Privileged only if it is given. actor.Spec says why it is off.
func privilegedFlag(flags *pflag.FlagSet, limits *client.Limits, usage string) {
	flags.BoolFunc("privileged", usage, func(text string) error {
		on, err := strconv.ParseBool(text)
		limits.Privileged = &on
		return err
	})
}

func actorLimitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "limit ID [flags]",
		Short: "Give an actor limits of its own, with no reboot",
		Args:  takes(1),
	}
	readLimits := limitFlags(cmd)
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		limits, given := readLimits()
		if !given {
			return result{}, usageError("give --memory, --disk, --cpus, --allow-egress, --egress-header or --privileged. " +
				"`torpor actor show` has the present limits")
		}
		a, err := c.SetLimits(cmd.Context(), args[0], limits)
		return result{a, func(w io.Writer) { writeLimits(w, a) }}, err
	})
}

func writeLimits(w io.Writer, a client.Actor) {
	reach := "nothing"
	if len(a.AllowEgress) > 0 {
		reach = strings.Join(a.AllowEgress, ", ")
	}
	fmt.Fprintf(w, "It may use %v of memory, %v of disk and %v cpus, and may reach %s\n",
		(*size)(&a.Memory), (*size)(&a.Disk), a.CPUs, reach)
	if a.Privileged != nil {
		fmt.Fprintln(w, "It may be privileged. If it was not when it booted, it becomes so at a reboot")
	}
	if len(a.EgressHeaders) > 0 {
		fmt.Fprintf(w, "Its requests get the headers %v\n", (*headerList)(&a.EgressHeaders))
	}
}
