package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// reach says how a command finds a cluster's registry and store when it uses them directly, and not through the HTTP API.
type reach struct {
	dir        string   // dir is the folder of `torpor up`, or of a node that stands alone.
	store      string   // store is the nodes' --store. It is empty if they use store servers.
	join       []string // join has the addresses of registry members.
	rosterDirs []string // rosterDirs are folders that may hold a list of the store servers.
	readSecret func() (*trust.Keys, error)

	// These are set by resolve.
	keys            *trust.Keys
	servers         []actor.StoreServer // servers are the store servers of `torpor up`, and any that --servers names.
	soloRegistryDir string              // soloRegistryDir is set if dir holds a single node, which has its own registry.
}

func reachFlags(cmd *cobra.Command) *reach {
	r := &reach{readSecret: secretFlag(cmd)}
	cmd.Flags().StringVar(&r.dir, "dir", "", "the `folder` of a cluster on this machine, or of a node that stands alone")
	cmd.Flags().StringSliceVar(&r.join, "join", nil, "or else, `HOST[:PORT]` of one or more registry members")
	jsonFlag(cmd)
	return r
}

var errNoServers = errors.New("the cluster has no store servers: give the --store that its nodes have")

func (r *reach) storeFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.store, "store", "", "the nodes' --store, if they have one: a `folder` or s3://BUCKET")
}

// openStore opens the folder or bucket that --store names. Unlike a node, it does not make a folder that is missing.
func (r *reach) openStore(ctx context.Context) (store.Scanner, error) {
	if _, err := os.Stat(r.store); err != nil && !strings.Contains(r.store, "://") {
		return nil, err
	}
	return store.Open(ctx, r.store)
}

// resolve checks the flags, works out from --dir what they leave unsaid, and reads the secret.
func (r *reach) resolve(cmd *cobra.Command) (err error) {
	if (r.dir == "") == (len(r.join) == 0) {
		return errors.New("give either --dir or --join")
	}
	for i, addr := range r.join {
		r.join[i] = withPort(addr, registryPort)
	}
	if r.dir != "" {
		if err := r.readDir(cmd); err != nil {
			return err
		}
	}
	r.keys, err = r.readSecret()
	return err
}

// readDir finds the registry, the store and the secret of whatever --dir holds.
func (r *reach) readDir(cmd *cobra.Command) error {
	node := r.dir
	processes, err := localcluster.Processes(r.dir)
	if err != nil {
		return err
	}
	if len(processes) > 0 {
		r.noteProcesses(processes)
		node = processes[0].Dir
		if at := slices.Index(processes[0].Argv, "--store"); at >= 0 {
			r.store = cmp.Or(r.store, processes[0].Argv[at+1])
		}
		if err := cmd.Flags().Set("secret-file", localcluster.SecretPath(r.dir)); err != nil {
			return err
		}
	}
	if len(r.join) == 0 {
		r.soloRegistryDir = filepath.Join(node, "registry")
		r.store = cmp.Or(r.store, filepath.Join(node, "store"))
	}
	return nil
}

// connect resolves the flags, and connects to the cluster's registry, which must be running.
func (r *reach) connect(cmd *cobra.Command) (*registry.Registry, error) {
	if err := r.resolve(cmd); err != nil {
		return nil, err
	}
	if r.soloRegistryDir != "" {
		addr, err := server.AddrIn(r.soloRegistryDir)
		if err != nil {
			return nil, fmt.Errorf("%s holds no cluster: give the --dir that `torpor up` or `torpor node` was given", r.dir)
		}
		r.join = []string{addr}
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), 15*time.Second)
	defer cancel()
	reg, err := registry.Connect(ctx, r.join, r.keys, "", nil)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w\nStart the cluster first", err)
	}
	return reg, err
}
