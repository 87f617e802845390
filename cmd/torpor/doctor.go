//go:build linux

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/doctor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

func init() { register("", doctorCommand) }

func doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check that this machine can run Torpor, and say how to mend it",
		Long: "Check the kernel, devices, cgroups, limits, programs and disk of this machine, and say how to mend each.\n" +
			"It changes nothing, and fails if it finds a fault. Limits and cgroups are those that this command was started with.",
		Args: takes(0),
	}
	roles := []string{localcluster.RoleNode, localcluster.RoleStore, localcluster.RoleRegistry}
	cfg := doctor.Config{Memory: 8 << 30, Cache: 20 << 30}
	flags := cmd.Flags()
	flags.StringSliceVar(&cfg.Roles, "role", roles, "what the machine is to run")
	flags.StringVar(&cfg.Dir, "dir", "/var/lib/torpor", "`folder` for the data")
	flags.IntVar(&cfg.Workers, "workers", 8, "as for the node")
	flags.Var((*size)(&cfg.Memory), "node-memory", "as for the node")
	flags.Var((*size)(&cfg.Cache), "node-cache", "as for the node")
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(cfg.Roles) == 0 || slices.ContainsFunc(cfg.Roles, func(r string) bool { return !slices.Contains(roles, r) }) {
			return fmt.Errorf("--role takes some of %q", roles)
		}
		program, err := os.Executable()
		if err != nil {
			return err
		}
		setPath()
		cfg.Bin = filepath.Dir(program)
		findings := doctor.Examine(cfg)
		faults := 0
		for _, f := range findings {
			if f.Status == doctor.Fault {
				faults++
			}
			if !wantsJSON(cmd) {
				fmt.Fprintf(cmd.OutOrStdout(), "%-8s %-12s %s\n", f.Status, f.Check, f.Detail)
			}
		}
		if wantsJSON(cmd) {
			err = printJSON(cmd, map[string]any{"ok": faults == 0, "checks": findings})
		}
		if faults > 0 {
			return fmt.Errorf("%d of %d checks found a fault", faults, len(findings))
		}
		return err
	}
	return cmd
}
