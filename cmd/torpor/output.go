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
	"github.com/torpor-dev/torpor/internal/console"
)

// result is what a client command has to show: value with --json, and otherwise what text writes, in columns.
type result struct {
	value any
	text  func(w io.Writer)
}

// says is a result of one line.
func says(value any, format string, args ...any) result {
	return result{value, func(w io.Writer) { fmt.Fprintf(w, format+"\n", args...) }}
}

// withClient makes cmd a call of the HTTP API, with retries, a line of progress, advice on errors, --json and --wait.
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

		c, err := patientClient(cmd, cancel)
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
	} else if wantsJSON(cmd) {
		return printJSON(cmd, r.value)
	}
	var text strings.Builder
	r.text(&text)
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	io.WriteString(w, console.Harmless(text.String()))
	return w.Flush()
}

func jsonFlag(cmd *cobra.Command) {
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

// localTime is how tables show a time.
func localTime(t time.Time) string { return t.Local().Format(time.DateTime) }

type progressKey struct{}

// progress returns the line of a command that withClient made.
func progress(cmd *cobra.Command) *console.Progress {
	return cmd.Context().Value(progressKey{}).(*console.Progress)
}

// meter counts the bytes that are written to it.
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
	return fmt.Sprintf("%s, at %s/s", humanize.IBytes(n), humanize.IBytes(uint64(float64(n)/time.Since(m.began).Seconds())))
}
