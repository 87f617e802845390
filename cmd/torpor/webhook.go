package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/actor"
)

func init() {
	register("", group("webhook", "Have the events of actors sent to a URL"))
	register("webhook", webhookSetCommand, webhookShowCommand, webhookDeleteCommand)
}

func webhookOwnerFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("tenant", "", "for an admin: the webhook of this `tenant`, and not the one for all actors")
}

func webhookSetCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "set URL [flags]", Short: "Set the webhook, and print the secret that signs its requests", Args: takes(1)}
	cmd.Example = "  torpor webhook set https://example.com/torpor --event actor.crashed"
	tenant := webhookOwnerFlag(cmd)
	events := cmd.Flags().StringSlice("event", nil, fmt.Sprintf("send only this `type`, of %s; may be repeated", actor.EventTypes))
	// --new-secret ends a secret that has leaked. It is off because the receiver must then be given the new one.
	// Turn it on after a leak. It has no gain to measure. See journal/events.md.
	newSecret := cmd.Flags().Bool("new-secret", false, "sign with a new secret from now on")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		hook := client.Webhook{URL: args[0]}
		for _, e := range *events {
			hook.Events = append(hook.Events, client.EventType(e))
		}
		status, err := c.SetWebhook(cmd.Context(), *tenant, hook, *newSecret)
		return says(status, "%s", status.Secret), err
	})
}

func webhookShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show the webhook, and how its deliveries go", Args: takes(0)}
	tenant := webhookOwnerFlag(cmd)
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		s, err := c.Webhook(cmd.Context(), *tenant)
		return result{s, func(w io.Writer) {
			fmt.Fprintf(w, "URL\tPENDING\tDROPPED\tEVENTS\n%s\t%d\t%d\t%s\n", s.URL, s.Pending, s.Dropped, s.Events)
			if s.Failure != "" {
				fmt.Fprintf(w, "The last delivery failed: %q\n", s.Failure)
			}
		}}, err
	})
}

func webhookDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete", Short: "Delete the webhook, and the events that wait for it", Args: takes(0)}
	tenant := webhookOwnerFlag(cmd)
	return withClient(cmd, func(c *client.Client, _ []string) (result, error) {
		return says(map[string]bool{"deleted": true}, "Deleted the webhook"), c.DeleteWebhook(cmd.Context(), *tenant)
	})
}
