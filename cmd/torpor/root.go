package main

import (
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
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

// takesActorAndWords sets up a command whose arguments are an actor's id, and then at least so many words for another program.
// Its own flags end at the first of those, with or without "--". The words are then in cmd.Flags().Args().
func takesActorAndWords(cmd *cobra.Command, least int, what string) {
	flags := cmd.Flags()
	flags.SetInterspersed(false)
	cmd.Args = func(_ *cobra.Command, args []string) error {
		wrong := usageError("give one actor, and %s after --\nUsage: %s", what, cmd.UseLine())
		if len(args) == 0 {
			return wrong
		}
		rest := args[1:]
		if flags.ArgsLenAtDash() == 0 || len(rest) == 0 {
			rest = append([]string{"--"}, rest...)
		}
		if err := flags.Parse(rest); err != nil {
			return cmd.FlagErrorFunc()(cmd, err)
		}
		if wantsHelp, _ := flags.GetBool("help"); wantsHelp {
			return pflag.ErrHelp
		}
		if flags.NArg() < least || flags.ArgsLenAtDash() < 0 && slices.Contains(flags.Args(), "--") {
			return wrong
		}
		return nil
	}
}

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
