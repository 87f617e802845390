//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/backup"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

func init() { register("backup", backupRestoreCommand, backupReleaseCommand) }

func backupRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore DEST (--dir NEW | --join HOST[:PORT]) --secret-file FILE",
		Short: "Fill an empty cluster from a backup",
		Long: `Fill an empty cluster from a backup. It needs the secret of the cluster that was backed up.

With --dir it fills an empty folder, for "torpor up" with any number of nodes.
With --join, start the registry's members and the store servers first, on empty folders, and
the nodes afterwards. The join file must name the new store servers, unless you give --store.
The new cluster takes only the token of cluster.json, and fires no timers or webhooks until you
run "torpor backup release". If the restore is interrupted, run it again.
docs/backup.md has the details.`,
		Example: "  torpor backup restore /mnt/backups/torpor --dir /var/lib/torpor --secret-file ~/secret",
	}
	access := directAccessFlags(cmd)
	cmd.Flags().Lookup("dir").Usage = "an empty `folder` for the new cluster"
	access.storeFlag(cmd)
	access.founding = true
	joinFile := addJoinFileFlag(cmd)
	name := backupNameFlag(cmd)
	return withBackupProgress(cmd, "restore", func(ctx context.Context, dest string, p *backup.Progress) (_ result, _ []string, err error) {
		if err := cmp.Or(localcluster.CheckRestorable(access.dir), access.resolveNew(cmd)); err != nil {
			return result{}, nil, err
		}
		d, err := openDestination(ctx, dest, access.keys)
		if err != nil {
			return result{}, nil, err
		}
		defer d.Store.Close()
		s, err := d.FindToRestore(ctx, *name)
		if err != nil {
			return result{}, nil, err
		}
		fill := func(st store.ObjectStore) (err error) {
			s.Damaged, err = d.Restore(ctx, s, st, p)
			return err
		}
		next := "Start the nodes"
		if access.dir != "" {
			next = "Start it with: torpor up --dir " + shellWord(access.dir)
			err = access.restoreToFolder(cmd, fill)
		} else {
			err = access.restoreToCluster(ctx, joinFile.path(), d.Key, fill)
		}
		return says(s, "Restored backup %s, with %d actors and %d templates. All tokens have ended but that of cluster.json.\n"+
			"Timers, expiries and webhooks wait until you run `torpor backup release` on the running cluster.\n%s",
			s.Name, s.Actors, s.Templates, next), s.Damaged, err
	})
}

func backupReleaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "release (--dir DIR | --join HOST[:PORT])",
		Short: "Let a restored cluster fire its timers and call its webhooks",
		Long: `Let a restored cluster fire its timers, delete actors at their expiries, and call its webhooks.

Run it once the cluster is to take the original's place, and never on a drill. First put off any
expiry that was put off after the backup. The cluster must be running. It cannot be undone.`,
		Example: "  torpor backup release --dir /var/lib/torpor",
		Args:    takes(0),
	}
	access := directAccessFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		reg, err := access.connectAsPeer(cmd)
		if err != nil {
			return err
		}
		defer reg.Close()
		wasHeld, err := reg.Release(cmd.Context())
		if err != nil {
			return fmt.Errorf("release the cluster: %w", err)
		}
		text := "The cluster now fires its timers and calls its webhooks."
		if !wasHeld {
			text = "The cluster was holding nothing back."
		}
		return says(map[string]bool{"was_held": wasHeld}, "%s", text).print(cmd)
	}
	return cmd
}

// resolveNew is resolve for a --dir that holds no cluster yet.
func (access *directAccess) resolveNew(cmd *cobra.Command) (err error) {
	if access.dir == "" || len(access.join) > 0 {
		return access.resolve(cmd)
	}
	access.keys, err = access.readSecret()
	return err
}

// restoreToFolder makes --dir the folder of a cluster of one node, which has lost its registry.
func (access *directAccess) restoreToFolder(cmd *cobra.Command, fill func(store.ObjectStore) error) (err error) {
	if access.store != "" && !strings.Contains(access.store, "://") {
		access.store, err = filepath.Abs(access.store)
	}
	if err != nil {
		return err
	}
	return localcluster.Restore(access.dir, access.store, []byte(access.keys.Text()), func(where string) error {
		st, err := store.Find(cmd.Context(), where)
		if err != nil {
			return err
		}
		defer st.Close()
		return fill(st)
	})
}

// restoreToCluster fills the store of the members that --join names, and rebuilds their registry.
func (access *directAccess) restoreToCluster(ctx context.Context, joinPath string, key *checkpoint.Key,
	fill func(store.ObjectStore) error) error {
	if joinPath == "" {
		return errors.New("give --join-file, or --secret-file")
	}
	file, err := roster.ReadJoinFile(joinPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	id := datakey.ClusterOf(key)
	if file.Cluster != "" && file.Cluster != id {
		return fmt.Errorf("it is of the cluster %s, and %s names %s", id, joinPath, file.Cluster)
	}
	access.named = file.Servers
	return access.withStore(ctx, slog.Default(), func(b catalog.Rebuild) error {
		b.Key = key
		b.ServerWait = quorumWait
		if founded, err := datakey.ClusterID(ctx, b.Registry); err != nil || founded != "" && !b.Registry.HalfRebuilt() {
			return cmp.Or(err, errors.New("the registry has a cluster already: a restore needs members with empty folders"))
		}
		if err := cmp.Or(b.AwaitServers(ctx), roster.AmendJoinFile(joinPath, roster.JoinFile{Cluster: id})); err != nil {
			return err
		}
		err := fill(b.Store)
		if errors.Is(err, backup.ErrHasCluster) {
			return fmt.Errorf("%w\nIf an earlier restore has filled it, finish that with `torpor registry rebuild`", err)
		}
		if err == nil {
			_, err = b.Run(ctx)
		}
		return err
	})
}
