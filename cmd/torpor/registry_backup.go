package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/member"
)

func init() { register("registry", backupCommand, restoreCommand) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE (--dir DIR | --join HOST[:PORT])",
		Short: "Save the registry of a running cluster to a file",
		Long: `Save the registry of a running cluster to a file.

The file names each actor's newest checkpoint, and does not hold it. An actor that
runs after the backup soon drops that checkpoint: see docs/registry.md.`,
		Args: takes(1),
	}
	where := reachFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		reg, err := where.connect(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		// An earlier backup of the same name stays until this one is whole.
		dir, err := os.Open(filepath.Dir(args[0]))
		if err != nil {
			return err
		}
		defer dir.Close()
		f, err := os.CreateTemp(dir.Name(), ".backup-")
		if err != nil {
			return err
		}
		defer os.Remove(f.Name())
		contents, err := reg.Backup(cmd.Context(), f)
		if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
			return fmt.Errorf("back the registry up: %w", err)
		}
		if err := errors.Join(os.Rename(f.Name(), args[0]), dir.Sync()); err != nil {
			return err
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, contents)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Saved %d actors and %d templates in %s.\n", contents.Actors, contents.Templates, args[0])
		return nil
	}
	return cmd
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore FILE (--dir DIR | --join HOST[:PORT])",
		Short: "Fill an empty registry from a backup, which rolls every actor back",
		Long: `Fill an empty registry from a backup, which rolls every actor back.

The members must be running, with empty folders. A node that stands alone must be
stopped instead, and its registry folder moved aside. Read docs/registry.md first.`,
		Args: takes(1),
	}
	where := reachFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		f, err := os.Open(args[0])
		if err != nil {
			return err
		}
		defer f.Close()
		if err := where.settle(cmd); err != nil {
			return err
		}
		if where.alone != "" {
			m, err := member.Start(cmd.Context(), member.Config{Dir: where.alone, Keys: where.keys})
			if err != nil {
				return fmt.Errorf("%w\nA node that stands alone must be stopped before a restore", err)
			}
			defer m.Close()
			where.join = []string{m.Addr()}
		}
		contents, err := registry.Restore(cmd.Context(), where.join, where.keys, f)
		if err != nil {
			return fmt.Errorf("restore %s: %w", args[0], err)
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, contents)
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Restored %d actors and %d templates as they were at %s.
All that happened since is lost, and every actor's count of rollbacks has risen.
Start every node again. Then "torpor store check" names the actors whose checkpoints are gone.
`, contents.Actors, contents.Templates, contents.Taken.UTC().Format(time.RFC3339))
		return nil
	}
	return cmd
}
