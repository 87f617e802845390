//go:build linux

package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/enroll"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

func init() { register("store", storeAnnounceCommand) }

// storeAnnounceCommand is the second process of `torpor store`.
func storeAnnounceCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "announce",
		Short:  "Tell a registry that has been emptied that a store server holds data",
		Args:   takes(0),
		Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return enroll.RunAnnouncer(cmd.Context(), os.Stdin, localcluster.FollowFormat)
		},
	}
}
