package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/base"
	"github.com/torpor-dev/torpor/internal/cluster"
)

// completionWait is the longest that a Tab may take, whatever has become of the router.
const completionWait = 3 * time.Second

// A lister returns names, among which are those that begin with prefix.
type lister func(ctx context.Context, c *client.Client, prefix string) []string

// addCompletion goes by a command's usage and its flags' names, so that a new one needs nothing more.
func addCompletion(cmd *cobra.Command) {
	noun, first := cmd.Parent().Name(), append(strings.Fields(cmd.Use), "")[1]
	lists := map[string]lister{"actor ID": actorIDs, "template NAME": templateNames, "node NAME": nodeNames, "token ID": tokenIDs}
	switch list := lists[noun+" "+first]; {
	case cmd.Name() == "cp":
		cmd.ValidArgsFunction = completePlace
	case list != nil && cmd.Name() != "create":
		cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
			if len(args) > 0 {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return live(list)(cmd, args, prefix)
		}
	case cmd.Flags().Lookup("wait") != nil:
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}

	among := func(words ...string) cobra.CompletionFunc {
		return cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)
	}
	values := map[string]cobra.CompletionFunc{
		"actor": live(actorIDs), "after": live(actorIDs), "template": live(templateNames), "node": live(nodeNames),
		"drop":   among("all", "memory"),
		"method": among("GET", "POST", "PUT", "PATCH", "DELETE", "HEAD"),
		"role":   among(cluster.RoleNode, cluster.RoleStore, cluster.RoleRegistry),
		"dir":    cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		kind, complete := f.Value.Type(), values[f.Name]
		if kind == "bool" {
			return
		} else if complete == nil && !strings.HasPrefix(kind, "string") { // a number is no file
			complete = cobra.NoFileCompletions
		}
		if complete != nil {
			_ = cmd.RegisterFlagCompletionFunc(f.Name, complete) // it fails only if the command has its own
		}
	})
}

// live asks the cluster, and offers nothing if that fails.
func live(list lister) cobra.CompletionFunc {
	return func(cmd *cobra.Command, _ []string, prefix string) ([]string, cobra.ShellCompDirective) {
		c, err := newClient()
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		others := otherRouters(c.URL)
		c = c.Retrying(others...)
		c.KeepTrying = oneRound(others)
		ctx, cancel := context.WithTimeout(cmd.Context(), completionWait)
		defer cancel()
		names := slices.DeleteFunc(list(ctx, c, prefix), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		return names, cobra.ShellCompDirectiveNoFileComp
	}
}

// completePlace offers ID: for cp, and leaves the rest to the shell's own files.
func completePlace(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 1 || strings.Contains(prefix, ":") {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	if strings.ContainsAny(prefix, "/.~") || len(args) == 1 && strings.Contains(args[0], ":") {
		return nil, cobra.ShellCompDirectiveDefault
	}
	ids, _ := live(actorIDs)(cmd, args, prefix)
	if len(ids) == 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	for i := range ids {
		ids[i] += ":"
	}
	return ids, cobra.ShellCompDirectiveNoSpace | cobra.ShellCompDirectiveNoFileComp
}

// actorIDs returns one page, out of perhaps millions. A shell types all that the offers have in common, which
// for one page could be more than all the actors have. So it adds the first id beyond that stem, until there is none.
func actorIDs(ctx context.Context, c *client.Client, prefix string) (ids []string) {
	page, next, err := c.ActorsWithPrefix(ctx, prefix, "", 100)
	for err == nil && len(page) > 0 {
		for _, a := range page {
			ids = append(ids, a.ID)
		}
		stem := ids[0]
		for !strings.HasPrefix(ids[len(ids)-1], stem) {
			stem = stem[:len(stem)-1]
		}
		if next == "" || stem == prefix {
			break
		}
		page, next, err = c.ActorsWithPrefix(ctx, prefix, stem+"~", 1)
	}
	if err != nil {
		return nil
	}
	return ids
}

func templateNames(ctx context.Context, c *client.Client, _ string) []string {
	templates, _ := c.Templates(ctx)
	names := []string{base.Name}
	for _, t := range templates {
		if t.Name != base.Name {
			names = append(names, t.Name)
		}
	}
	return names
}

func nodeNames(ctx context.Context, c *client.Client, _ string) (names []string) {
	nodes, _ := c.Nodes(ctx)
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}

func tokenIDs(ctx context.Context, c *client.Client, _ string) (ids []string) {
	tokens, _ := c.Tokens(ctx)
	for _, t := range tokens {
		ids = append(ids, t.ID+"\t"+allows(t.Scope))
	}
	return ids
}
