package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func init() {
	register("", group("token", "Make and revoke tokens that allow less than the admin's"))
	register("token", tokenCreateCommand, tokenListCommand, tokenRevokeCommand)
}

func tokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create (--actor ID | --prefix TEXT | --tenant NAME | --read | --admin) [--ttl 24h]",
		Short: "Make a token, and print it. It cannot be shown again",
		Args:  takes(0),
	}
	var scope client.Scope
	cmd.Flags().StringVar(&scope.Actor, "actor", "", "allow anything to the actor of this `id`")
	cmd.Flags().StringVar(&scope.Prefix, "prefix", "", "allow anything to the actors whose ids begin with this `text`, such as team-a-")
	cmd.Flags().StringVar(&scope.Tenant, "tenant", "", "allow anything to the actors and templates of this `tenant`, and to make its tokens")
	// --read lets a token see the whole cluster's status and metrics. It is off because they tell of all the tenants. Turn it on for
	// Prometheus or the dashboard. It has no gain to measure. See journal/tokens.md.
	cmd.Flags().BoolVar(&scope.Read, "read", false, "allow the status and metrics, as for Prometheus or the dashboard")
	// --admin lets a token do everything. It is off so that no token gets that by omission. Turn it on for an operator. It has no gain
	// to measure. See journal/tokens.md.
	cmd.Flags().BoolVar(&scope.Admin, "admin", false, "allow everything")
	cmd.MarkFlagsMutuallyExclusive("actor", "prefix", "tenant", "read", "admin")
	ttl := cmd.Flags().Duration("ttl", 0, "how long it lasts (default: until it is revoked)")
	note := cmd.Flags().String("note", "", "whose it is, or what for")
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		if scope == (client.Scope{}) {
			return result{}, usageError("say what the token is for: --actor ID, --prefix TEXT, --tenant NAME, --read or --admin")
		}
		if cmd.Flags().Changed("ttl") && *ttl <= 0 {
			return result{}, usageError("--ttl must be above zero")
		}
		t, err := c.CreateToken(cmd.Context(), scope, *ttl, *note)
		return result{t, func(w io.Writer) {
			fmt.Fprintf(cmd.ErrOrStderr(), "To end it: torpor token revoke %s\n", t.ID)
			fmt.Fprintln(w, t.Token)
		}}, err
	})
}

func tokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the tokens that still work", Args: takes(0)}
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		tokens, err := c.Tokens(cmd.Context())
		return result{map[string]any{"tokens": tokens}, func(w io.Writer) {
			fmt.Fprintln(w, "ID\tALLOWS\tCREATED\tEXPIRES\tNOTE")
			for _, t := range tokens {
				expires := "never"
				if !t.Expires.IsZero() {
					expires = localTime(t.Expires)
				}
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%q\n", t.ID, describeScope(t.Scope), localTime(t.Created), expires, t.Note)
			}
		}}, err
	})
}

func describeScope(s client.Scope) string {
	switch {
	case s.Admin:
		return "everything"
	case s.Read:
		return "reading"
	case s.Tenant != "":
		return "tenant " + s.Tenant
	case s.Prefix != "":
		return "actors " + s.Prefix + "*"
	}
	return "actor " + s.Actor
}

func tokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke ID", Short: "End a token, and all that were made from it", Args: takes(1)}
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		err := c.RevokeToken(cmd.Context(), args[0])
		return says(map[string]string{"revoked": args[0]}, "Revoked token %s. Within 5 s no router takes it", args[0]), err
	})
}
