package main

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/template/base"
)

// completionWait bounds how long a press of Tab waits for the router. The value is a judgement.
const completionWait = 3 * time.Second

// A lister asks the cluster for names to offer. It must return those that begin with prefix, and may return others.
type lister func(ctx context.Context, c *client.Client, prefix string) []string

// addCompletion sets up shell completion for a command. It goes by the command's usage line and by the names of its flags, so a
// new command needs no completion code of its own.
func addCompletion(cmd *cobra.Command) {
	noun := cmd.Parent().Name()
	firstArg := append(strings.Fields(cmd.Use), "")[1]
	lists := map[string]lister{"actor ID": actorIDs, "template NAME": templateNames, "node NAME": nodeNames, "token ID": tokenIDs}
	list := lists[noun+" "+firstArg]
	switch {
	case cmd.Name() == "cp":
		cmd.ValidArgsFunction = completeActorPath
	case list != nil && cmd.Name() != "create":
		cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
			if len(args) > 0 {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return completeFromCluster(list)(cmd, args, prefix)
		}
	case cmd.Flags().Lookup("wait") != nil:
		cmd.ValidArgsFunction = cobra.NoFileCompletions
	}

	oneOf := func(words ...string) cobra.CompletionFunc {
		return cobra.FixedCompletions(words, cobra.ShellCompDirectiveNoFileComp)
	}
	values := map[string]cobra.CompletionFunc{
		"actor":    completeFromCluster(actorIDs),
		"after":    completeFromCluster(actorIDs),
		"template": completeFromCluster(templateNames),
		"node":     completeFromCluster(nodeNames),
		"drop":     oneOf("all", "memory"),
		"method":   oneOf("GET", "POST", "PUT", "PATCH", "DELETE", "HEAD"),
		"role":     oneOf("node", "store", "registry"),
		"dir":      cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs),
	}
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		kind := f.Value.Type()
		complete := values[f.Name]
		if kind == "bool" {
			return
		}
		if complete == nil && !strings.HasPrefix(kind, "string") { // Only a string can be a file's name.
			complete = cobra.NoFileCompletions
		}
		if complete != nil {
			_ = cmd.RegisterFlagCompletionFunc(f.Name, complete) // This fails only if the flag already has a completion.
		}
	})
}

// completeFromCluster returns a completion that asks the cluster, and offers nothing if that fails.
func completeFromCluster(list lister) cobra.CompletionFunc {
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

// completeActorPath offers ID: for cp, and leaves the rest to the shell's own files.
func completeActorPath(cmd *cobra.Command, args []string, prefix string) ([]string, cobra.ShellCompDirective) {
	if len(args) > 1 || strings.Contains(prefix, ":") {
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
	looksLocal := strings.ContainsAny(prefix, "/.~")
	sourceIsActor := len(args) == 1 && strings.Contains(args[0], ":")
	if looksLocal || sourceIsActor {
		return nil, cobra.ShellCompDirectiveDefault
	}
	ids, _ := completeFromCluster(actorIDs)(cmd, args, prefix)
	if len(ids) == 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	for i := range ids {
		ids[i] += ":"
	}
	return ids, cobra.ShellCompDirectiveNoSpace | cobra.ShellCompDirectiveNoFileComp
}

// actorIDs returns one page of ids, out of perhaps millions. A shell types the prefix that all its offers have in common, and one
// page may have a longer common prefix than all the matching actors do. So actorIDs also offers the first id that lacks the page's
// common prefix, and repeats that until there is no such id.
func actorIDs(ctx context.Context, c *client.Client, prefix string) (ids []string) {
	page, next, err := c.ActorsWithPrefix(ctx, prefix, "", 100)
	for err == nil && len(page) > 0 {
		for _, a := range page {
			ids = append(ids, a.ID)
		}
		common := ids[0]
		for !strings.HasPrefix(ids[len(ids)-1], common) {
			common = common[:len(common)-1]
		}
		if next == "" || common == prefix {
			break
		}
		page, next, err = c.ActorsWithPrefix(ctx, prefix, common+"~", 1)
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
		ids = append(ids, t.ID+"\t"+describeScope(t.Scope))
	}
	return ids
}
