package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/console"
)

func init() { register("actor", actorLogsCommand) }

func actorLogsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "logs ID",
		Short: "Show an actor's latest stdout and stderr, without waking it",
		Args:  takes(1),
	}
	follow := cmd.Flags().BoolP("follow", "f", false, "go on until Ctrl-C, or until the actor is deleted")
	tail := cmd.Flags().IntP("tail", "n", -1, "begin with the last `N` lines; -1 is all that is kept")
	// --raw gives the guest's exact bytes, with their colours. It is off because a guest could then command the reader's terminal.
	// Turn it on for a file, or for a guest that you trust. It has no gain to measure. See journal/guest-output.md.
	raw := cmd.Flags().Bool("raw", false, "pass on control characters, with which the actor can command your terminal")
	withClient(cmd, func(c *client.Client, args []string) (result, error) {
		text, err := c.Logs(cmd.Context(), args[0], *tail, *follow)
		if err != nil {
			return result{}, err
		}
		defer text.Close()
		progress(cmd).Hide()
		out := cmd.OutOrStdout()
		switch {
		case wantsJSON(cmd):
			err = copyLinesAsJSON(out, text)
		case *raw:
			_, err = io.Copy(out, text)
		default:
			// Control characters are escaped even for a pipe, because a pipe often ends at a terminal.
			err = console.CopyHarmless(out, text)
		}
		interrupted := errors.Is(context.Cause(cmd.Context()), context.Canceled)
		if err != nil && !interrupted {
			return result{}, fmt.Errorf("the output was broken off: %w", err)
		}
		return result{}, nil
	})
	return cmd
}

// copyLinesAsJSON writes {"text": LINE} for each line. A long one comes in parts.
func copyLinesAsJSON(to io.Writer, from io.Reader) error {
	r := bufio.NewReaderSize(from, 64<<10)
	for {
		line, err := r.ReadSlice('\n')
		if len(line) > 0 {
			if err := json.NewEncoder(to).Encode(map[string]string{"text": string(line)}); err != nil {
				return err
			}
		}
		if err == io.EOF {
			return nil
		}
		if err != nil && err != bufio.ErrBufferFull {
			return err
		}
	}
}
