package main

import (
	"context"
	"errors"
	"time"

	"github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/mcpserver"
)

func init() { register("", mcpCommand) }

func mcpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "mcp",
		Short: "Offer sandboxes to an AI agent, as a server of the Model Context Protocol",
		Long: `Offer sandboxes to an AI agent, as a server of the Model Context Protocol on standard input and output.

The agent can make, fork and rewind sandboxes, and run commands and handle files in them.
It can do whatever TORPOR_TOKEN allows, so give it a token for one tenant or prefix.`,
		Example: "  torpor mcp",
		Args:    takes(0),
	}
	waitFlag(cmd, time.Minute)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		plain, err := newClient()
		if err != nil {
			return err
		}
		limit, _ := cmd.Flags().GetDuration("wait")
		api := withRetries(cmd, plain, func(error) {})
		watch := func(ctx context.Context, giveUp func(error)) {
			defer context.AfterFunc(cmd.Context(), func() { giveUp(errors.New("the server is stopping")) })()
			watchForSilence(ctx, cmd, plain, giveUp)
		}
		return mcpserver.New(api, release, limit, watch).Run(cmd.Context(), &mcp.StdioTransport{})
	}
	return cmd
}
