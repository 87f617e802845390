//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

func init() { register("registry", rebuildCommand) }

// quorumWait is how long a rebuild waits for the registry's members. One with two million records takes a minute to start.
const quorumWait = 2 * time.Minute

// errNoList refuses a rebuild that has only the cluster's own disks to say which store servers there are.
var errNoList = errors.New("a list of store servers from the cluster's own disks may omit the newest. " +
	"Give --join-file, with the copy that is kept off the cluster, or every server's address with --servers, " +
	"or the nodes' --store if they have one. --accept-loss goes on without")

func rebuildCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebuild (--dir DIR | --join HOST[:PORT])",
		Short: "Rebuild a registry that is old or lost, from the catalog in the store",
		Long: `Rebuild a registry that is old or lost, from the catalog in the store.

The registry's members must be running, with empty folders or old ones, and so must the store.
Start the nodes afterwards. It needs no backup, and can be run again if it is interrupted.
"torpor up", and a node that stands alone, do this by themselves when they start.

It must hear from every store server that --join-file or --servers names. Use the copy of that
file which is kept off the cluster: a list from the cluster's own disks may be as old as they are.
If a store server does not answer, it changes nothing, since only that server may have the end of
the catalog. Bring the server back, or else name it with --without.

Nor does it if a part of the catalog is missing or damaged. Bring back any store server that is
down, and try again before you use --accept-loss. docs/recovery.md has the details.`,
		Args: takes(0),
	}
	access := directAccessFlags(cmd)
	access.storeFlag(cmd)
	joinFile := addJoinFileFlag(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&access.rosterDirs, "servers-from", nil,
		"the `folder` of any node or member, whose list of the store servers may be old; by itself it needs --accept-loss")
	addrs := flags.StringSlice("servers", nil, "`HOST[:PORT]` of every store server, if there is no join file or any has moved")
	// --force rebuilds a registry that seems to lack nothing. It is off because a rebuild interrupts the whole cluster. Turn it on if
	// the registry is wrong in a way that its revision does not show. Its gain was not measured. See journal/catalog.md.
	force := flags.Bool("force", false, "rebuild even if the registry has everything that the catalog has")
	without := flags.StringSlice("without", nil, "go on without the store server of this `NAME` or address, and lose what only it has")
	// --accept-loss brings back a cluster whose catalog is broken or old. It is off because it can lose confirmed changes. Turn it on
	// only when what is missing is gone for good. Its gain was not measured. See journal/bugs/REG-3.md and journal/bugs/REG-11.md.
	acceptLoss := flags.Bool("accept-loss", false,
		"rebuild from the last sound revision of a broken or old catalog, without any server that is down, and lose what came after")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		ctx := cmd.Context()
		if err := access.resolve(cmd); err != nil {
			return err
		}
		for _, addr := range *addrs {
			// Only a put needs a server's true name, and the catalog gives that before anything is put.
			addr = withPort(addr, storePort)
			access.servers = append(access.servers, actor.StoreServer{Name: addr, Addr: addr})
		}
		file, err := joinFile.read()
		if err != nil {
			return err
		}
		access.named = file.Servers
		// The join file in the default place may have been put back with this machine, so it only adds to the servers that must answer.
		hasList := joinFile.isGiven() && len(access.named) > 0 || len(access.servers) > 0
		if access.store == "" && !hasList && !*acceptLoss {
			return errNoList
		}
		if access.soloRegistryDir != "" {
			m, err := server.Start(ctx, server.Config{Dir: access.soloRegistryDir, Keys: access.keys})
			if err != nil {
				return fmt.Errorf("%w\nA node that stands alone must be stopped before a rebuild", err)
			}
			defer m.Close()
			access.join = []string{m.Addr()}
		}
		var report catalog.Report
		err = access.withRebuild(ctx, newLog(), func(rebuild catalog.Rebuild) error {
			if id := datakey.ClusterOf(rebuild.Key); file.Cluster != "" && access.soloRegistryDir == "" && file.Cluster != id {
				return fmt.Errorf("%w: it is that of %s, and the join file names %s", catalog.ErrForeign, id, file.Cluster)
			}
			if _, onFolder := rebuild.Store.(*store.Folder); onFolder {
				rebuild.Registry.HostKeeperIn(access.store)
			}
			rebuild.AcceptLoss = *acceptLoss
			for _, server := range *without {
				rebuild.Without = append(rebuild.Without, server, withPort(server, storePort))
				if addr := withPort(server, storePort); slices.Contains(access.servers, actor.StoreServer{Name: addr, Addr: addr}) {
					rebuild.Without = append(rebuild.Without, roster.Resolve(ctx, addr)...)
				}
			}
			why, err := rebuild.Needed(ctx)
			if err != nil {
				return err
			}
			if why == "" && !*force {
				return errors.New("the registry has everything that the store's catalog has, so nothing was changed. " +
					"If the nodes refuse it all the same, add --force")
			}
			report, err = rebuild.Run(ctx)
			return err
		})
		if errors.Is(err, store.ErrUnheard) {
			err = fmt.Errorf("%w\nStart that server. If it is lost for good, and no other has an old disk, name it with --without", err)
		}
		if err != nil {
			return fmt.Errorf("rebuild the registry: %w", err)
		}
		return showRebuilt(cmd, report)
	}
	return cmd
}

func showRebuilt(cmd *cobra.Command, report catalog.Report) error {
	if wantsJSON(cmd) {
		return printJSON(cmd, report)
	}
	out := cmd.OutOrStdout()
	fmt.Fprintf(out, "Rebuilt the registry, with %d actors and %d templates.\n", report.Actors, report.Templates)
	fmt.Fprintln(out, "Every actor is at its last complete checkpoint, and its count of rollbacks has risen. Start every node again.")
	if report.Broken != "" {
		fmt.Fprintf(out, "Later changes are lost, because %s.\n", report.Broken)
		fmt.Fprintln(out, `"torpor store check" names the actors whose checkpoints are gone.`)
	}
	return nil
}

// withRebuild connects to the registry and the store, and calls fn with a Rebuild that is ready to run.
func (access *directAccess) withRebuild(ctx context.Context, log *slog.Logger, fn func(catalog.Rebuild) error) error {
	return access.withStore(ctx, log, func(rebuild catalog.Rebuild) (err error) {
		if rebuild.Key, err = access.awaitKey(ctx, rebuild); err != nil {
			return err
		}
		return fn(rebuild)
	})
}

// awaitKey loads the data key for a rebuild. If too few store servers answer for that, it waits for more.
func (access *directAccess) awaitKey(ctx context.Context, rebuild catalog.Rebuild) (*checkpoint.Key, error) {
	key, err := datakey.Load(ctx, rebuild.Store, access.keys)
	if !errors.Is(err, replica.ErrTooFew) {
		return key, err
	}
	rebuild.AcceptLoss = true // Any copy of the key will do, so this wait need not hear from every server.
	if err := rebuild.AwaitServers(ctx); err != nil {
		return nil, err
	}
	return datakey.Load(ctx, rebuild.Store, access.keys)
}

// withStore is withRebuild for a store that may have no data key. It leaves the Rebuild's Key unset.
func (access *directAccess) withStore(ctx context.Context, log *slog.Logger, fn func(catalog.Rebuild) error) (err error) {
	connecting, cancel := context.WithTimeout(ctx, quorumWait)
	defer cancel()
	if err := access.awaitOwnMember(connecting); err != nil {
		return err
	}
	reg, err := registry.ConnectToRebuild(connecting, access.join, access.keys)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w\nStart the registry's members first. If their folders are all empty, that takes all of them. "+
			"If two log that they are waiting for a quorum, empty the folders of all three", err)
	}
	if err != nil {
		return err
	}
	defer reg.Close()

	rebuild := catalog.Rebuild{Registry: reg, Log: log}
	if access.store != "" {
		if rebuild.Store, err = access.openStore(ctx); err != nil {
			return err
		}
	} else {
		st := roster.Open(access.keys, nil, log)
		defer st.Close()
		rebuild.Store = st
		defer func() { err = explainNowhere(err, st) }()
		search := &roster.Search{Keys: access.keys, Given: access.servers, Named: access.named, Saved: roster.Newest(access.rosterDirs...)}
		rebuild.FindServers, rebuild.Locate = serverFinder(search, reg, st), search.Locate
		rebuild.Silent, rebuild.Heard = search.Silent, search.Heard
		if _, err := rebuild.FindServers(ctx); err != nil {
			return err
		}
		rebuild.Loaded = func(ctx context.Context) error {
			servers, err := reg.Stores().List(ctx)
			st.SetServers(servers)
			return err
		}
	}
	return fn(rebuild)
}

// explainNowhere adds to an error which servers of st were not asked, and why.
func explainNowhere(err error, st *replica.Store) error {
	var names []string
	for _, s := range st.Servers() {
		if roster.IsNowhere(s.StoreServer) {
			names = append(names, s.Name)
		}
	}
	if err == nil || len(names) == 0 {
		return err
	}
	return fmt.Errorf("%w\nA store server is at a new address, so this may be a copy of a store that is in use. These servers were not "+
		"given, and so were left alone: %s. Give each one's address with --servers, or its name with --without", err, strings.Join(names, ", "))
}

// serverFinder returns a catalog.Rebuild's FindServers, which sets the servers of st. Any one source may know too few.
func serverFinder(search *roster.Search, reg *registry.Registry, st *replica.Store) func(context.Context) (bool, error) {
	var last actor.StoreList
	return func(ctx context.Context) (changed bool, err error) {
		own, announced, err := reg.Stores().Lists(ctx)
		if err != nil {
			return false, err
		}
		joined, err := reg.Stores().Announced(ctx)
		if err != nil {
			return false, err
		}
		servers := search.Servers(ctx, own, announced, joined)
		if len(servers) < replica.Copies {
			return false, errors.New("the store cannot be found: give the nodes' --store, or name three servers or more in the join file")
		}
		changed = len(servers) != len(last.Servers) || slices.ContainsFunc(servers, func(s actor.StoreServer) bool { return !last.Has(s.Addr) })
		last.Servers = servers
		st.SetServers(servers)
		return changed, nil
	}
}

// noteProcesses records the addresses of the registry members and the store servers of `torpor up`.
func (access *directAccess) noteProcesses(processes []localcluster.Process) {
	for _, p := range processes {
		switch p.Role {
		case localcluster.RoleRegistry:
			access.join = append(access.join, p.Addr)
			access.memberDirs = append(access.memberDirs, p.Dir)
		case localcluster.RoleStore:
			access.servers = append(access.servers, actor.StoreServer{Name: p.Name, Addr: p.Addr})
		}
	}
}

// catchUp rebuilds the registry of `torpor up` if its members' folders are old or empty. Its members and its store are running.
// It also has the registry forget the nodes that this run leaves out.
func catchUp(ctx context.Context, cfg localcluster.Config, keys *trust.Keys, processes []localcluster.Process) error {
	if !slices.ContainsFunc(processes, func(p localcluster.Process) bool { return p.Role == localcluster.RoleRegistry }) {
		return nil // A single node has its own registry, and rebuilds that by itself.
	}
	access := &directAccess{keys: keys, store: cfg.Store}
	access.noteProcesses(processes)
	file, err := roster.ReadJoinFile(localcluster.JoinPath(cfg.Dir))
	if err != nil {
		return err
	}
	access.named = file.Servers
	var nodes []string
	for _, p := range (localcluster.Info{Processes: processes}).Role(localcluster.RoleNode) {
		nodes = append(nodes, p.Name)
	}
	err = access.withRebuild(ctx, cfg.Log, func(rebuild catalog.Rebuild) error {
		if err := rebuild.Registry.Nodes().ExpectOnly(ctx, nodes); err != nil {
			cfg.Log.Warn("the nodes of an earlier, larger run may be reported as missing", "error", err)
		}
		return rebuild.RunIfNeeded(ctx)
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, datakey.ErrNone) {
		return nil // The store is new, so there is nothing to rebuild from.
	}
	return err
}

// checkCatalog reads the whole catalog, from every store server that could have a part of it. It asks no registry.
func checkCatalog(ctx context.Context, cfg localcluster.Config, keys *trust.Keys, processes []localcluster.Process) (err error) {
	access := &directAccess{keys: keys, store: cfg.Store}
	access.noteProcesses(processes)
	var c catalog.Catalog
	if access.store != "" {
		if c.Store, err = access.openStore(ctx); err != nil {
			return err
		}
	} else {
		st := roster.Open(access.keys, access.servers, cfg.Log)
		defer st.Close()
		c.Store = st
	}
	if c.Key, err = datakey.Load(ctx, c.Store, access.keys); err != nil {
		return err
	}
	return catalog.Rebuild{Catalog: c}.CheckSource(ctx)
}
