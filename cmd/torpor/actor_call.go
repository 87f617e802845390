package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
)

func actorCallCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "call ID [PATH]",
		Short: "Send an actor a request, waking it if need be, and print the answer",
		Args:  takes(1, 2),
	}
	method := cmd.Flags().StringP("method", "X", "", "the HTTP method (default GET, or POST with --data)")
	data := cmd.Flags().StringP("data", "d", "", "the body; @FILE reads a file, and @- standard input")
	headers := cmd.Flags().StringArrayP("header", "H", nil, "add a header, such as 'Torpor-Durable: true'; may be repeated")
	include := cmd.Flags().BoolP("include", "i", false, "print the status and headers first")
	return withClient(cmd, func(c *client.Client, args []string) (result, error) {
		header, err := parseHeaders(*headers)
		if err != nil {
			return result{}, err
		}
		body, err := openBody(*data)
		if err != nil {
			return result{}, err
		}
		if *method == "" && cmd.Flags().Changed("data") {
			*method = http.MethodPost
		}
		resp, err := c.Open(cmd.Context(), *method, client.ActorPath(args[0], strings.Join(args[1:], "")), header, body)
		if err != nil {
			return result{}, err
		}
		defer resp.Body.Close()
		return result{}, printAnswer(cmd, resp, *include)
	})
}

// printAnswer streams the guest's answer. A status of 400 or more is an error too.
func printAnswer(cmd *cobra.Command, resp *http.Response, include bool) (err error) {
	out, answer := cmd.OutOrStdout(), client.Response{Status: resp.StatusCode, Header: resp.Header}
	if include && !wantsJSON(cmd) {
		fmt.Fprintln(out, resp.Status)
		resp.Header.Write(out)
		fmt.Fprintln(out)
	}
	if wantsJSON(cmd) || answer.Err() != nil {
		answer.Body, err = io.ReadAll(resp.Body)
	} else {
		_, err = io.Copy(out, resp.Body)
	}
	if err == nil && wantsJSON(cmd) {
		err = printJSON(cmd, map[string]any{"status": answer.Status, "headers": answer.Header, "body": string(answer.Body)})
	}
	if err == nil {
		err = answer.Err()
	}
	if err == nil && answer.Status >= 400 {
		err = fmt.Errorf("the actor answered %s", resp.Status)
	}
	return err
}

func parseHeaders(lines []string) (http.Header, error) {
	header := http.Header{}
	for _, line := range lines {
		name, value, ok := strings.Cut(line, ":")
		if !ok {
			return nil, fmt.Errorf("--header %q: write 'Name: value'", line)
		}
		header.Add(strings.TrimSpace(name), strings.TrimSpace(value))
	}
	return header, nil
}

// openBody reads a file whole, so that the request has a length: many small servers need one.
func openBody(data string) (io.Reader, error) {
	path, isFile := strings.CutPrefix(data, "@")
	if !isFile {
		return strings.NewReader(data), nil
	}
	if path == "-" {
		path = "/dev/stdin"
	}
	body, err := os.ReadFile(path)
	return bytes.NewReader(body), err
}
