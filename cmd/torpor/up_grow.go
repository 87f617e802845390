//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/backup"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

// checkGrowth returns an error if the node that stood alone on a store cannot be joined by others.
// It reports whether the node's registry shows that the store has all that the node confirmed.
func checkGrowth(ctx context.Context, keys *trust.Keys, registryDir, where string) (proven bool, _ error) {
	st, err := store.Find(ctx, where)
	if err != nil {
		return false, err
	}
	defer st.Close()
	err = withLoneRegistry(ctx, registryDir, keys, func(reg *registry.Registry) error {
		if err := checkStore(ctx, reg, st, keys); err != nil {
			return err
		}
		return backup.CheckCaughtUp(ctx, reg, st, keys)
	})
	proven = err == nil
	if errors.Is(err, catalog.ErrBehind) {
		_, _, err = backup.ReadStopped(ctx, st, keys)
	}
	if errors.Is(err, backup.ErrNotStopped) {
		err = fmt.Errorf("%w: run it with --nodes 1 for a minute, stop it, and try again", err)
	}
	return proven, err
}

// grow gives the new members and store servers of `torpor up` all that its one node had. It can be run again if it is interrupted.
// It reports whether the node's own store has nothing that they lack.
func grow(ctx context.Context, cfg localcluster.Config, keys *trust.Keys, processes []localcluster.Process,
	proven bool) (moved bool, _ error) {
	access := &directAccess{keys: keys, store: cfg.Store}
	access.noteProcesses(processes)
	err := access.withStore(ctx, cfg.Log, func(b catalog.Rebuild) (err error) {
		b.Whole = proven
		b.ServerWait = quorumWait
		if err = b.AwaitServers(ctx); err == nil && cfg.Store == "" {
			moved, err = moveLoneStore(ctx, cfg, keys, b.Store)
		}
		if err != nil {
			return err
		}
		if b.Key, err = datakey.Load(ctx, b.Store, keys); err != nil {
			return err
		}
		if _, err := b.Run(ctx); err != nil {
			return err
		}
		return roster.AmendJoinFile(localcluster.JoinPath(cfg.Dir), roster.JoinFile{Cluster: datakey.ClusterOf(b.Key)})
	})
	return moved, err
}

func moveLoneStore(ctx context.Context, cfg localcluster.Config, keys *trust.Keys, servers store.ObjectStore) (whole bool, _ error) {
	folder := localcluster.LoneStore(cfg.Dir)
	from, err := store.Find(ctx, folder)
	if err != nil {
		return false, err
	}
	defer from.Close()
	cfg.Log.Info("moving the checkpoints to the store servers", "from", folder)
	p, stop := showBackupProgress(ctx)
	defer stop()
	damaged, err := backup.Move(ctx, from, servers, keys, p)
	if errors.Is(err, backup.ErrHasCluster) || err == nil && len(damaged) > 0 {
		cfg.Log.Warn("the move was interrupted, or met damage: delete the folder once `torpor store check` passes", "folder", folder)
		return false, nil
	}
	return err == nil, err
}
