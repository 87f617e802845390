package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/console"
)

// result is what a client command has to show. The zero result shows nothing.
type result struct {
	// value is printed if --json is given.
	value any
	// text writes the form for people. Its tabs are lined up as columns.
	text func(w io.Writer)
}

// says returns a result whose text is one line.
func says(value any, format string, args ...any) result {
	return result{value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) }}
}

// withClient sets up a command that calls the HTTP API. It adds --json and --wait, gives run a client that retries, shows a line
// of progress, and prints run's result or adds advice to its error.
func withClient(cmd *cobra.Command, run func(c *client.Client, args []string) (result, error)) *cobra.Command {
	jsonFlag(cmd)
	if cmd.Flags().Lookup("wait") == nil {
		waitFlag(cmd, time.Minute)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		line, stop := console.NewProgress(os.Stderr)
		defer stop()
		ctx, cancel := context.WithCancelCause(context.WithValue(cmd.Context(), progressKey{}, line))
		defer cancel(nil)
		cmd.SetContext(ctx)
		cmd.SetOut(line.Around(cmd.OutOrStdout()))
		cmd.SetErr(line.Around(cmd.ErrOrStderr()))

		c, err := retryingClient(cmd, cancel)
		if err != nil {
			return err
		}
		line.Say("Waiting for %s", c.URL)
		res, err := run(c, args)
		if err != nil {
			return advise(cmd, c, args, err)
		}
		return res.print(cmd)
	}
	return cmd
}

func (r result) print(cmd *cobra.Command) error {
	if r.text == nil {
		return nil
	}
	if wantsJSON(cmd) {
		return printJSON(cmd, r.value)
	}
	var text strings.Builder
	r.text(&text)
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	io.WriteString(w, console.Harmless(text.String()))
	return w.Flush()
}

func jsonFlag(cmd *cobra.Command) {
	// --json gives a result that a script can rely on. It is off because people read the plain form. It has no gain to measure. See
	// journal/command-line.md.
	cmd.Flags().Bool("json", false, "print the result as JSON, and an error too")
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}

func printJSON(cmd *cobra.Command, v any) error {
	enc := json.NewEncoder(cmd.OutOrStdout())
	enc.SetIndent("", "  ")
	enc.SetEscapeHTML(false)
	return enc.Encode(v)
}

// localTime formats a time for a table.
func localTime(t time.Time) string { return t.Local().Format(time.DateTime) }

type progressKey struct{}

// progress returns the progress line of a command that withClient set up.
func progress(cmd *cobra.Command) *console.Progress {
	return cmd.Context().Value(progressKey{}).(*console.Progress)
}

// meter counts the bytes that are written to it, and prints as their total and rate.
type meter struct {
	atomic.Uint64
	began time.Time
}

func newMeter() *meter { return &meter{began: time.Now()} }

func (m *meter) Write(p []byte) (int, error) {
	m.Add(uint64(len(p)))
	return len(p), nil
}

func (m *meter) String() string {
	n := m.Load()
	perSecond := float64(n) / time.Since(m.began).Seconds()
	return fmt.Sprintf("%s, at %s/s", humanize.IBytes(n), humanize.IBytes(uint64(perSecond)))
}
