package main

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/client"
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

// withClient makes cmd a call of the HTTP API, with --json.
func withClient(cmd *cobra.Command, run func(c *client.Client, args []string) (result, error)) *cobra.Command {
	cmd.Flags().Bool("json", false, "print the result as JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := newClient()
		if err != nil {
			return err
		}
		res, err := run(c, args)
		if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" && op.Addr != nil {
			return fmt.Errorf("%w\nIs Torpor running at %s? Start it with `torpor up`, or set TORPOR_URL", err, c.URL)
		} else if _, ok := errors.AsType[x509.UnknownAuthorityError](err); ok {
			return fmt.Errorf("%w\nSet TORPOR_CA to a PEM file with the certificate of the authority that signed the router's", err)
		} else if err != nil || res.text == nil {
			return err
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, res.value)
		}
		w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		res.text(w)
		return w.Flush()
	}
	return cmd
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json")
	return wanted
}
