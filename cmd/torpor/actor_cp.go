package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/client/agent"
)

func init() { register("actor", actorCopyCommand) }

func actorCopyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cp (PATH ID:PATH | ID:PATH PATH)",
		Short: "Copy a file or a folder to or from an actor that has the agent",
		Long: `Copy a file or a folder to or from an actor that has the agent.

If the target is a folder, the copy goes into it. End the source in /. to copy only what it holds.
A relative path in the actor starts from the user's home. Symlinks in a folder stay links, and nothing
outside the copy is written, whatever the actor sends. It carries on if the actor is paused or moved.`,
		Example: "  torpor actor cp ./project work:\n  torpor actor cp work:project/dist .",
		Args:    takes(2),
	}
	user := userFlag(cmd)
	return withClient(cmd, func(c *client.Client, args []string) (_ result, err error) {
		from, src := splitPlace(args[0])
		to, dst := splitPlace(args[1])
		if (from == "") == (to == "") {
			return result{}, fmt.Errorf("write one side, and only one, as ID:PATH\nUsage: %s", cmd.UseLine())
		}
		a := &agent.Client{API: c, Actor: from + to, User: *user}
		var copied byteCount
		defer copied.show(cmd.ErrOrStderr())()
		if to != "" {
			err = a.CopyIn(cmd.Context(), src, dst, &copied)
		} else {
			err = a.CopyOut(cmd.Context(), src, dst, &copied)
		}
		if err != nil && strings.ContainsFunc(err.Error(), unicode.IsControl) { // the guest's words must not drive the terminal
			err = fmt.Errorf("%q", err)
		}
		size := copied.Load()
		return says(map[string]uint64{"bytes": size}, "Copied %s to %s (%s)", args[0], args[1], humanize.IBytes(size)), explainRollback(a, err)
	})
}

// splitPlace takes ID:PATH apart. As for scp, a slash before the colon makes it a local path.
func splitPlace(arg string) (id, path string) {
	if id, path, ok := strings.Cut(arg, ":"); ok && id != "" && !strings.Contains(id, "/") {
		return id, strings.TrimPrefix(path, "~/")
	}
	return "", arg
}

type byteCount struct{ atomic.Uint64 }

func (c *byteCount) Write(p []byte) (int, error) {
	c.Add(uint64(len(p)))
	return len(p), nil
}

// show reports progress until stop is called: in place on a terminal, and otherwise now and then.
func (c *byteCount) show(w io.Writer) (stop func()) {
	every, line, clean := 5*time.Second, "%s so far, at %s/s\n", ""
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		every, line, clean = 200*time.Millisecond, "\r\x1b[K%s so far, at %s/s", "\r\x1b[K"
	}
	began, done := time.Now(), make(chan struct{})
	go func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(every):
				n := c.Load()
				fmt.Fprintf(w, line, humanize.IBytes(n), humanize.IBytes(uint64(float64(n)/time.Since(began).Seconds())))
			}
		}
	}()
	return func() {
		done <- struct{}{}
		fmt.Fprint(w, clean)
	}
}
