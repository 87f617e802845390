package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/test/rig"
)

func everyCommand() (all []*cobra.Command) {
	for _, noun := range newRoot().Commands() {
		all = append(append(all, noun), noun.Commands()...)
	}
	return slices.DeleteFunc(all, func(cmd *cobra.Command) bool { return cmd.Hidden })
}

func TestEveryCommandIsInTheDocs(t *testing.T) {
	docs, err := os.ReadFile("../../docs/cli.md")
	rig.Check(t, err)
	for _, cmd := range everyCommand() {
		pattern := "`" + cmd.CommandPath() + "[` ]"
		// The docs list a noun's verbs together, as in `torpor token create`, `list`, `revoke`.
		if cmd.Parent().HasParent() {
			pattern = "`" + cmd.Parent().CommandPath() + " ([a-z-]+`, `)*" + cmd.Name() + "`"
		}
		if !regexp.MustCompile(pattern).Match(docs) {
			t.Errorf("add %s to docs/cli.md", cmd.CommandPath())
		}
	}
}

func TestExamplesInTheHelpParse(t *testing.T) {
	for _, cmd := range everyCommand() {
		if noun := cmd.Parent().Name(); cmd.Example == "" && slices.Contains([]string{"actor", "template", "token"}, noun) {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for line := range strings.Lines(cmd.Example) {
			words := regexp.MustCompile(`'[^']*'|\S+`).FindAllString(line, -1)
			if len(words) == 0 || words[0] != "torpor" {
				continue
			}
			found, args, err := newRoot().Find(words[1:])
			if err == nil {
				err = found.ParseFlags(args)
			}
			if err == nil {
				err = found.ValidateArgs(found.Flags().Args())
			}
			if err != nil {
				t.Errorf("%s: %v", line, err)
			}
		}
	}
}
