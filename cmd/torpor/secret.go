package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/auth/trust"
)

func init() {
	register("", group("secret", "Store the keys that nodes add to guests' requests, or make or change a cluster's join secret"))
	register("secret", secretNewCommand, secretTokenCommand)
}

func secretNewCommand() *cobra.Command {
	return &cobra.Command{
		Use: "new", Short: "Print a secret for a new cluster", Args: takes(0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			out := cmd.OutOrStdout()
			if _, err := fmt.Fprintln(out, trust.NewSecret()); err != nil {
				return err
			}
			if file, ok := out.(*os.File); ok {
				// A node syncs its --secret-file too, but it cannot find a file from which $TORPOR_SECRET was filled.
				_ = syncSecret(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
			}
			return nil
		},
	}
}

func secretTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Print the token of the HTTP API", Args: takes(0)}
	readSecret := secretFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		keys, err := readSecret()
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), keys.Token())
		return err
	}
	return cmd
}
