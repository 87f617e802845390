//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/enroll"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/daemon"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store/roster"
)

func init() { register("secret", secretChangeCommand) }

// secretChangeTimeout bounds the wait for the store. A server that has just started needs some seconds, and so may a vacuum.
const secretChangeTimeout = 2 * time.Minute

func secretChangeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "change (--dir DIR | --join HOST[:PORT])",
		Short: "Change the secret of a cluster whose nodes are stopped",
		Long: `Change the secret of a cluster whose nodes are stopped.

For a cluster of "torpor up", stop it and give only --dir. The new secret replaces DIR/secret,
and the old one stays in DIR/secret.old-N until the cluster has started.
For any other, give --secret-file and --new-secret-file. Stop every node, and leave the registry
and all the store's servers running. Read "Changing the secret" in docs/deploy.md first.

Actors are not touched. Every token stops working. If the command is interrupted, run it again.`,
		Args: takes(0),
	}
	access := directAccessFlags(cmd)
	access.storeFlag(cmd)
	newFile := cmd.Flags().String("new-secret-file", "", "`file` that holds the new secret, unless the cluster is one of torpor up")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		var processes []localcluster.Process
		var err error
		if access.dir != "" {
			if processes, err = localcluster.Processes(access.dir); err != nil {
				return err
			}
		}
		switch {
		case len(processes) > 0 && *newFile != "":
			return errors.New("a cluster of torpor up makes its own new secret: leave --new-secret-file out")
		case len(processes) > 0:
			*newFile = localcluster.SecretPath(access.dir)
			err = access.changeSecretOfUp(cmd, processes)
		case *newFile == "":
			return errors.New("give --new-secret-file, a file that holds a secret from `torpor secret new`")
		default:
			err = access.changeSecret(cmd, *newFile)
		}
		if err != nil {
			return err
		}
		if wantsJSON(cmd) {
			return printJSON(cmd, map[string]string{"secret_file": *newFile})
		}
		fmt.Fprintf(cmd.OutOrStdout(), `The store now opens only with the secret in %s.
Copy that file off the cluster as it is now: it has gained what opens the backups that were made before.
Start every process with that secret. The admin's token has changed, and no older token works.
Keep the old secret until the cluster has started.
`, *newFile)
		return nil
	}
	return cmd
}

// changeSecretOfUp changes the secret of a stopped cluster that `torpor up` made.
func (access *directAccess) changeSecretOfUp(cmd *cobra.Command, processes []localcluster.Process) (err error) {
	if err := access.resolve(cmd); err != nil {
		return err
	}
	if err := refuseOtherStore(access.store, processes); err != nil {
		return err
	}
	cfg := localcluster.Config{Clean: daemon.Clean, HasMoved: enroll.HasMoved, Log: newLog()}
	if cfg.Dir, err = realDir(access.dir); err != nil {
		return err
	}
	if cfg.Program, err = os.Executable(); err != nil {
		return err
	}
	cfg.Check = func() error { return daemon.Check(filepath.Dir(cfg.Program)) }
	setPath()
	var dirs []string
	for _, p := range processes {
		dirs = append(dirs, p.Dir)
	}
	return localcluster.ChangeSecret(cmd.Context(), cfg, func(oldKeys, newKeys *trust.Keys) error {
		return access.rewrap(cmd.Context(), roster.Newest(dirs...), oldKeys, newKeys)
	})
}

// refuseOtherStore returns an error unless where is the store of the cluster of `torpor up` that has these processes.
// A change of any other store would replace the secret, and leave the cluster's own store under the old one.
func refuseOtherStore(where string, processes []localcluster.Process) error {
	if where == "" {
		return nil
	}
	own := localcluster.Info{Processes: processes}.StoreDirs()
	given, givenErr := os.Stat(where)
	expected, err := os.Stat(own[0])
	if len(own) == 1 && (where == own[0] || givenErr == nil && err == nil && os.SameFile(given, expected)) {
		return nil
	}
	return fmt.Errorf("%s is not the store of this cluster, so nothing was changed: leave --store out", where)
}

// changeSecret changes the secret of a cluster whose processes the operator starts, or of a node that stands alone.
func (access *directAccess) changeSecret(cmd *cobra.Command, newFile string) error {
	newKeys, err := readNewSecret(newFile)
	if err != nil {
		return err
	}
	change := func(servers []actor.StoreServer) error {
		err := replaceFile(newFile, func(w io.Writer) error {
			_, err := io.WriteString(w, datakey.Succession(access.keys, newKeys))
			return err
		})
		if err != nil {
			return fmt.Errorf("add to --new-secret-file what opens the earlier backups: %w", err)
		}
		return access.rewrap(cmd.Context(), servers, access.keys, newKeys)
	}
	if access.dir != "" {
		if err := access.resolve(cmd); err != nil {
			return err
		}
		if _, err := localcluster.LockDir(access.dir); err != nil {
			return fmt.Errorf("%w\nThe node must be stopped before its secret is changed", err)
		}
		if err := access.refuseOldStore(cmd.Context(), nil, newKeys); err != nil {
			return err
		}
		return change(nil)
	}

	reg, err := access.connect(cmd)
	if err != nil {
		return err
	}
	defer reg.Close()
	ctx, cancel := context.WithTimeout(cmd.Context(), secretChangeTimeout)
	defer cancel()
	if err := refuseLiveNodes(ctx, reg); err != nil {
		return err
	}
	if err := access.refuseOldStore(ctx, reg, newKeys); err != nil {
		return err
	}
	servers, err := reg.Stores().List(ctx)
	if err != nil {
		return err
	}
	return change(servers)
}

// refuseOldStore returns an error if the folder or the bucket is an old copy of the registry's store, or is another's.
// The operator would take the change for done, and destroy the only secret that opens the real store.
// reg is nil for a stopped node that has its own registry.
func (access *directAccess) refuseOldStore(ctx context.Context, reg *registry.Registry, newKeys *trust.Keys) error {
	if access.store == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, secretChangeTimeout)
	defer cancel()
	st, err := access.openStore(ctx)
	if err != nil {
		return err
	}
	defer st.Close()
	// An earlier run may have erased the old wrapping, so either secret will do.
	if reg == nil {
		err = checkLoneStore(ctx, access.soloRegistryDir, st, access.keys, newKeys)
	} else {
		err = checkStore(ctx, reg, st, access.keys, newKeys)
	}
	if err == nil || errors.Is(err, catalog.ErrBehind) { // An old registry says nothing against the store.
		return nil
	}
	return fmt.Errorf("check %s against the registry, before its secret is changed: %w", access.store, err)
}

// readNewSecret returns the keys of the secret in a file. It syncs the file, which will soon be the only thing that opens the
// store.
func readNewSecret(path string) (*trust.Keys, error) {
	secret, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read --new-secret-file: %w", err)
	}
	for _, name := range []string{path, filepath.Dir(path)} {
		f, err := os.Open(name)
		if err == nil {
			err = errors.Join(f.Sync(), f.Close())
		}
		if err != nil {
			return nil, fmt.Errorf("--new-secret-file must be a file on a disk: %w", err)
		}
	}
	keys, err := trust.New(strings.TrimSpace(string(secret)))
	if err != nil {
		return nil, err
	}
	return keys, keys.CheckUnmarked()
}

// refuseLiveNodes returns an error if the registry lists any node as running.
func refuseLiveNodes(ctx context.Context, reg *registry.Registry) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := make(chan []actor.Node, 1)
	err := reg.Nodes().Watch(ctx, func(nodes []actor.Node) {
		select {
		case first <- nodes:
		default:
		}
	})
	if err != nil {
		return err
	}
	if nodes := <-first; len(nodes) > 0 {
		return fmt.Errorf("%d nodes are running, among them %s: stop every node first", len(nodes), nodes[0].Node)
	}
	return nil
}

// rewrap changes the secret in the folder or bucket that --store names, or else on the servers.
func (access *directAccess) rewrap(ctx context.Context, servers []actor.StoreServer, oldKeys, newKeys *trust.Keys) error {
	ctx, cancel := context.WithTimeout(ctx, secretChangeTimeout)
	defer cancel()
	log := newLog()
	if access.store != "" {
		st, err := access.openStore(ctx)
		if err != nil {
			return err
		}
		return datakey.ChangeSecret(ctx, st.(datakey.Store), oldKeys, newKeys, log)
	}
	if len(servers) == 0 {
		return errNoServers
	}
	st := roster.Open(oldKeys, servers, log)
	defer st.Close()
	return datakey.ChangeSecret(ctx, st, oldKeys, newKeys, log)
}
