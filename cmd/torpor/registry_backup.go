package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/datakey"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/member"
	"github.com/torpor-dev/torpor/internal/salvage"
	"github.com/torpor-dev/torpor/internal/store/replica"
)

func init() { register("registry", backupCommand, restoreCommand) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup FILE (--dir DIR | --join HOST[:PORT])",
		Short: "Save the registry of a running cluster to a file",
		Long: `Save the registry of a running cluster to a file.

The file names the actors and templates, and holds none of their data. A restore
finds in the store what they have saved since: see docs/registry.md.`,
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
		Short: "Fill an empty registry from a backup, and from the checkpoints in the store",
		Long: `Fill an empty registry from a backup, and from the checkpoints in the store.

The members must be running, with empty folders, and so must the store. A node that stands
alone must be stopped instead, and its registry folder moved aside. Read docs/registry.md first.`,
		Args: takes(1),
	}
	where := reachFlags(cmd)
	where.storeFlag(cmd)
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
		contents, err := registry.Restore(cmd.Context(), where.join, where.keys, f, where.search)
		if err != nil {
			return fmt.Errorf("restore %s: %w", args[0], err)
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, contents)
		}
		fmt.Fprintf(cmd.OutOrStdout(), `Restored %d actors and %d templates from the backup of %s. The store had newer checkpoints of %d.
What no checkpoint holds is lost, and every actor's count of rollbacks has risen.
Start every node again. Then "torpor store check" names the actors whose checkpoints are gone.
`, contents.Actors, contents.Templates, contents.Taken.UTC().Format(time.RFC3339), contents.Advanced)
		for _, id := range contents.Found {
			fmt.Fprintf(cmd.OutOrStdout(), "An actor that was made since the backup is now called %s.\n", id)
		}
		return nil
	}
	return cmd
}

// search is a registry.Search.
func (r *reach) search(ctx context.Context, servers []actor.StoreServer, backup func(actor.UID) (actor.Record, bool)) (map[actor.UID]lease.Found, error) {
	if r.store != "" {
		st, err := r.openStore(ctx)
		if err != nil {
			return nil, err
		}
		key, err := datakey.Load(ctx, st, r.keys)
		if err != nil {
			return nil, err
		}
		return salvage.Find(ctx, st, key, st.Scan, backup)
	}
	if len(servers) == 0 {
		return nil, errNoServers
	}
	st := replica.New(r.keys, hostname(), newLog())
	defer st.Close()
	st.SetServers(servers)
	key, err := datakey.Load(ctx, st, r.keys)
	if err != nil {
		return nil, err
	}
	return salvage.Find(ctx, st, key, st.Names, backup)
}
