//go:build linux

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/storage/cold"
)

func init() { register("store", storeClaimCommand) }

func storeClaimCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "claim (--dir DIR | --join HOST[:PORT])",
		Short: "Say that no copy of this cluster needs its cold tier any more",
		Long: `Say that no copy of this cluster, nor its original, needs the cold tier any more.

A cluster deletes nothing from its bucket after all its nodes have moved, or a copy of its disks
has run. This lets it delete again, so every other copy will lose its cold actors.
Stop those for good first. This cluster must be running.`,
		Example: "  torpor store claim --dir /var/lib/torpor",
		Args:    takes(0),
	}
	access := directAccessFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		reg, err := access.connectAsPeer(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		tier := cold.Tiered(nil, reg)
		tier.Ledger = reg.ColdClaims()
		if err := tier.TakeOver(cmd.Context()); err != nil {
			return fmt.Errorf("claim the bucket: %w", err)
		}
		return says(map[string]bool{"claimed": true}, "The cold tier is now this cluster's alone.").print(cmd)
	}
	return cmd
}
