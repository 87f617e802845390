//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

func init() {
	register("", group("cluster", "Found a cluster of several machines"))
	register("cluster", clusterInitCommand)
}

func clusterInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init --join HOST[:PORT]",
		Short: "Found a new cluster, and write its id in the join file",
		Long: `Found a new cluster, and write its id in the join file.

Run it once, after the registry's members and the store servers have started, and before the nodes.
The join file must name the servers, each on a line "store NAME HOST[:PORT]", unless you give --store.
Afterwards, copy the file to every machine, and keep a copy off the cluster.

It refuses a join file that has an id, since that cluster exists: a lost registry needs a rebuild.
For a cluster that serves and has no join file, it only writes one. "torpor up" does this step itself.`,
		Example: "  torpor cluster init --join 10.0.0.1 --secret-file /etc/torpor/secret",
		Args:    takes(0),
	}
	access := &directAccess{readSecret: secretFlag(cmd)}
	cmd.Flags().StringSliceVar(&access.join, "join", nil, "`HOST[:PORT]` of one or more registry members")
	cmd.MarkFlagRequired("join")
	access.storeFlag(cmd)
	joinFile := addJoinFileFlag(cmd)
	jsonFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if err := access.resolve(cmd); err != nil {
			return err
		}
		path := joinFile.path()
		if path == "" {
			return errors.New("give --join-file, or --secret-file")
		}
		id, err := access.found(cmd.Context(), path, newLog())
		if err != nil {
			return fmt.Errorf("found the cluster: %w", err)
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, map[string]string{"cluster": id, "join_file": path})
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The cluster's id is %s. Copy %s to every machine, and keep a copy off the cluster.\n", id, path)
		return err
	}
	return cmd
}

// found founds the cluster of the join file at path, and returns its id. It can be run again if it is interrupted,
// because it writes the file last, and takes a registry and a store that already belong together as they are.
func (access *directAccess) found(ctx context.Context, path string, log *slog.Logger) (id string, err error) {
	file, err := roster.ReadJoinFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	if file.Cluster != "" {
		return "", fmt.Errorf("%s says that the cluster %s exists. If its registry is lost, run `torpor registry rebuild`. "+
			`Only if you have discarded that cluster, delete the file's line "cluster"`, path, file.Cluster)
	}
	access.named = file.Servers
	access.founding = true
	err = access.withStore(ctx, log, func(b catalog.Rebuild) error {
		if err := refuseUsedStore(ctx, b, access.keys, file); err != nil {
			return err
		}
		key, err := datakey.LoadOrCreate(ctx, b.Store.(datakey.Store), access.keys, b.Registry, log)
		if err != nil {
			return err
		}
		id = datakey.ClusterOf(key)
		listed, err := b.Registry.Stores().List(ctx)
		if err != nil {
			return err
		}
		unnamed := slices.DeleteFunc(listed, func(s actor.StoreServer) bool { return file.Names(s.Name) })
		return roster.AmendJoinFile(path, roster.JoinFile{Cluster: id, Servers: unnamed})
	})
	return id, err
}

// refuseUsedStore waits for every store server, and returns an error if the store has a cluster whose registry is old or empty.
func refuseUsedStore(ctx context.Context, b catalog.Rebuild, keys *trust.Keys, file roster.JoinFile) (err error) {
	b.ServerWait = quorumWait
	if err := b.AwaitServers(ctx); err != nil {
		return err
	}
	b.Key, err = datakey.Load(ctx, store.Under(b.Store, store.Quorum{HearAll: true}), keys)
	if errors.Is(err, datakey.ErrNone) && !b.Registry.HalfRebuilt() {
		// If the cluster is new, its secret can still be mended.
		return cmp.Or(refuseUnheardData(ctx, b.Registry, file), keys.CheckUnmarked())
	} else if err != nil {
		return err
	}
	why, err := b.Needed(ctx)
	if why != "" {
		return fmt.Errorf("the store has a cluster already, and %s. Run `torpor registry rebuild`", why)
	}
	return err
}

// refuseUnheardData returns an error if a server has announced data, and neither the registry nor the join file has it.
func refuseUnheardData(ctx context.Context, reg *registry.Registry, file roster.JoinFile) error {
	announced, err := reg.Stores().Announced(ctx)
	if err != nil {
		return err
	}
	listed, err := reg.Stores().List(ctx)
	if err != nil {
		return err
	}
	known := roster.JoinFile{Servers: slices.Concat(file.Servers, listed)}
	for _, s := range announced {
		if !known.Names(s.Name) {
			return fmt.Errorf("the store server %s at %s holds data, and the join file does not name it. "+
				"Name it there. If the cluster has existed before, then run `torpor registry rebuild`", s.Name, s.Addr)
		}
	}
	return nil
}

// foundUp founds the cluster of `torpor up`, whose members and store are running.
func foundUp(ctx context.Context, cfg localcluster.Config, keys *trust.Keys, processes []localcluster.Process) error {
	access := &directAccess{keys: keys, store: cfg.Store}
	access.noteProcesses(processes)
	_, err := access.found(ctx, localcluster.JoinPath(cfg.Dir), cfg.Log)
	return err
}
