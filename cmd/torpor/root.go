package main

import (
	"slices"

	"github.com/spf13/cobra"
)

// commands holds the constructors of each noun's subcommands. The nouns themselves are under "".
var commands = map[string][]func() *cobra.Command{}

// register adds a command under a noun, or at the top if noun is empty.
// A command's context ends on SIGINT or SIGTERM.
//
//	func init() { register("store", storeCheckCommand) }
func register(noun string, constructors ...func() *cobra.Command) {
	commands[noun] = append(commands[noun], constructors...)
}

func newRoot() *cobra.Command {
	root := &cobra.Command{
		Use:  "torpor",
		Long: introduction,
		Example: `  torpor up --dir /var/lib/torpor &
  eval "$(torpor env --dir /var/lib/torpor)"
  torpor actor create work
  torpor actor shell work`,
		Args:          takes(0),
		RunE:          showHelp,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(cmd *cobra.Command, err error) error {
		return usageError("%w\nSee `%s --help`", err, cmd.CommandPath())
	})
	for _, makeNoun := range commands[""] {
		noun := makeNoun()
		for _, makeVerb := range commands[noun.Name()] {
			noun.AddCommand(makeVerb())
		}
		root.AddCommand(noun)
		for _, cmd := range append(slices.Clone(noun.Commands()), noun) {
			addExample(cmd)
			addCompletion(cmd)
		}
	}
	addSections(root)
	return root
}

// group returns the constructor of a noun that does nothing but hold subcommands.
func group(name, short string) func() *cobra.Command {
	return func() *cobra.Command {
		return &cobra.Command{Use: name, Short: short, Args: takes(0), RunE: showHelp}
	}
}

func showHelp(cmd *cobra.Command, _ []string) error { return cmd.Help() }

// takes accepts the given numbers of arguments, and otherwise shows how the command is used.
func takes(counts ...int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case slices.Contains(counts, len(args)):
			return nil
		case cmd.HasSubCommands() && len(args) > 0:
			cmd.SuggestionsMinimumDistance = 2
			if near := cmd.SuggestionsFor(args[0]); len(near) > 0 {
				return usageError("unknown command %q\nDid you mean `%s %s`?", args[0], cmd.CommandPath(), near[0])
			}
			return usageError("unknown command %q\nSee `%s --help`", args[0], cmd.CommandPath())
		}
		return usageError("wrong number of arguments\nUsage: %s", cmd.UseLine())
	}
}
