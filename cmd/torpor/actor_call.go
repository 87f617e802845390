package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/internal/admin/console"
)

func actorCallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "call ID [PATH]",
		Short: "Send an actor a request, waking it if need be, and print the answer",
		Long: `Send an actor a request, waking it if need be, and print the answer as it comes.

The request has an id, and is sent again with it until it is answered or --wait is over, so it runs at most once.
The command fails if the actor's status is 400 or more.`,
		Args: takes(1, 2),
	}
	flags := cmd.Flags()
	method := flags.StringP("method", "X", "", "the HTTP method (default GET, or POST with --data)")
	data := flags.StringP("data", "d", "", "the body; @FILE reads a file, and @- standard input")
	headers := flags.StringArrayP("header", "H", nil, "add a header, as `'Name: value'`; may be repeated")
	include := flags.BoolP("include", "i", false, "print the status and headers first")
	flags.String("id", "", "the request's id, with which it is safe to run this again (default: a new one)")
	// --durable keeps a crash from undoing the request. It is off because the answer waits for a checkpoint: about 32 ms in place of
	// 10, for a small actor on one node. Turn it on for work that must not be lost. See journal/cost-of-fixes.md.
	flags.Bool("durable", false, "answer only once no crash can undo the request")
	flags.Uint64("expect-rollbacks", 0, "do not deliver it unless the actor's rollback count is still `N`")
	flags.Uint16("port", 0, "send it to this `port` of the guest (default: the template's)")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		header, err := callHeaders(cmd, *headers)
		if err != nil {
			return result{}, err
		}
		// The user may be about to type the body, so the progress line must be out of the way.
		progress(cmd).Hide()
		body, err := readBody(cmd.Context(), *data)
		if err != nil {
			return result{}, err
		}
		if *method == "" && flags.Changed("data") {
			*method = http.MethodPost
		}
		progress(cmd).Say("Waiting for %s to answer", args[0])
		resp, err := c.Open(cmd.Context(), *method, client.ActorPath(args[0], strings.Join(args[1:], "")), header, bytes.NewReader(body))
		if err != nil {
			return result{}, err
		}
		defer resp.Body.Close()
		answer := &client.Response{Status: resp.StatusCode, Header: resp.Header}
		if answer.Err() != nil {
			answer.Body, _ = io.ReadAll(resp.Body) // A failed read does no harm, because the header has the error's code.
			return result{}, answer.Err()
		}
		if !wantsJSON(cmd) && !flags.Changed("expect-rollbacks") {
			warnOfRollback(cmd, c, args[0], answer)
		}
		if err := printAnswer(cmd, resp, answer, *include); err != nil {
			advice := fmt.Sprintf("`torpor actor timeline %s` shows whether a crash undid the request", args[0])
			return result{}, exitError{statusUnknown, fmt.Errorf("the answer was broken off: %w\n%s", err, advice)}
		} else if answer.Status >= 400 {
			return result{}, fmt.Errorf("the actor answered %s", resp.Status)
		}
		return result{}, nil
	})
}

// callHeaders builds the request's headers from the values of --header and from the flags that stand for a header.
func callHeaders(cmd *cobra.Command, lines []string) (http.Header, error) {
	header := http.Header{}
	flags := cmd.Flags()
	for _, line := range lines {
		name, value, ok := strings.Cut(line, ":")
		if !ok {
			return nil, usageError("--header %q: write 'Name: value'", line)
		}
		header.Add(strings.TrimSpace(name), strings.TrimSpace(value))
	}
	headerOfFlag := map[string]string{
		"id":               "Idempotency-Key",
		"durable":          "Torpor-Durable",
		"expect-rollbacks": "Torpor-Expect-Rollbacks",
		"port":             "Torpor-Port",
	}
	for flag, name := range headerOfFlag {
		if flags.Changed(flag) {
			header.Set(name, flags.Lookup(flag).Value.String())
		}
	}
	// Ask the router to hold the request for as long as --wait. A held request keeps its place in the queue, and a retry does not.
	if header.Get("Torpor-Wait") == "" {
		wait, _ := flags.GetDuration("wait")
		header.Set("Torpor-Wait", min(max(wait, time.Second), 5*time.Minute).String())
	} else if !flags.Changed("wait") {
		_ = flags.Lookup("wait").Value.Set(header.Get("Torpor-Wait")) // If the value is malformed, the router says so.
	}
	return header, nil
}

// readBody returns the body that --data gives. It reads a file whole, so that the request has a length and can be sent again.
func readBody(ctx context.Context, data string) ([]byte, error) {
	path, isFile := strings.CutPrefix(data, "@")
	if !isFile {
		return []byte(data), nil
	}
	var body []byte
	done := make(chan error, 1)
	// The read runs in a goroutine, so that Ctrl-C need not wait for the input to end.
	go func() {
		var err error
		if path == "-" {
			body, err = io.ReadAll(os.Stdin)
		} else {
			body, err = os.ReadFile(path)
		}
		done <- err
	}()
	select {
	case err := <-done:
		return body, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

const sinceYourLast = "torpor: since your last request, %s has been rolled back or rebooted: see `torpor actor timeline %[1]s`\n"

// warnOfRollback prints a warning if this request is the first after some were lost, or its caller's first since then.
func warnOfRollback(cmd *cobra.Command, c *client.Client, id string, answer *client.Response) {
	rollbacks := answer.Number("Torpor-Rollbacks")
	last, known := swapSeenRollbacks(c.URL, id, rollbacks)
	if rollbacks == 0 || wasAskedFor(c.URL, id, rollbacks) {
		return
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), 10*time.Second)
	defer cancel()
	t, _ := c.Timeline(ctx, id) // If this fails, the answer is printed without a warning.
	seq := answer.Number("Torpor-Seq")
	for _, restore := range t.Actor.Restores {
		if uint64(restore.NextSeq) == seq {
			fmt.Fprintf(cmd.ErrOrStderr(), "torpor: before this request, %s %s\n", id, describeRestore(restore))
			return
		}
	}
	for _, lost := range t.Actor.Lost {
		if uint64(lost.Last)+1 == seq {
			fmt.Fprintf(cmd.ErrOrStderr(),
				"torpor: before this request, %s crashed and was rolled back, which undid any of the requests %s%s\n",
				id, span(lost.First, lost.Last), describeInPart(t.Actor, lost))
			return
		}
	}
	if followsARollback(t.Stays, seq) {
		fmt.Fprintf(cmd.ErrOrStderr(),
			"torpor: before this request, %s crashed and was rolled back, which undid the work since its last checkpoint\n", id)
	} else if known && rollbacks > last {
		fmt.Fprintf(cmd.ErrOrStderr(), sinceYourLast, id)
	}
}

func describeRestore(r client.Restore) string {
	return fmt.Sprintf("was restored from the backup of %s. If it had any request after number %d, that is undone",
		localTime(r.Backup), r.LastSeq)
}

// followsARollback reports whether a request is the first after a rollback. One that undid only the end of a request's
// work leaves no range of lost requests, so this looks at the timeline.
func followsARollback(stays []client.Stay, seq uint64) bool {
	rolledBack := false
	for _, stay := range stays {
		if stay.Requests != nil {
			if uint64(stay.Requests.First) == seq {
				return rolledBack
			}
			rolledBack = false
		}
		rolledBack = rolledBack || stay.RolledBack
	}
	return false
}

// printAnswer streams the guest's answer: byte for byte, unless it goes to a terminal.
func printAnswer(cmd *cobra.Command, resp *http.Response, answer *client.Response, include bool) error {
	if wantsJSON(cmd) {
		body, err := io.ReadAll(resp.Body)
		if err != nil {
			return err
		}
		out := map[string]any{"status": answer.Status, "headers": answer.Header, "request_id": answer.Header.Get("Idempotency-Key")}
		for _, name := range []string{"epoch", "seq", "checkpoint", "rollbacks"} {
			out[name] = answer.Number("Torpor-" + name)
		}
		putBytes(out, "body", body)
		return printJSON(cmd, out)
	}
	var head bytes.Buffer
	if include {
		fmt.Fprintln(&head, resp.Status)
		resp.Header.Write(&head)
		fmt.Fprintln(&head)
	}
	progress(cmd).Hide()
	if console.IsTerminal(os.Stdout) {
		return console.CopyHarmless(cmd.OutOrStdout(), io.MultiReader(&head, resp.Body))
	}
	_, err := io.Copy(cmd.OutOrStdout(), io.MultiReader(&head, resp.Body))
	return err
}

// putBytes sets out[name] to data as text. If data is not UTF-8, it sets out[name+"_base64"] instead.
func putBytes(out map[string]any, name string, data []byte) {
	if utf8.Valid(data) {
		out[name] = string(data)
	} else {
		out[name+"_base64"] = data
	}
}
