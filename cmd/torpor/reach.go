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
	"github.com/torpor-dev/torpor/internal/cluster"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/member"
	"github.com/torpor-dev/torpor/internal/store"
	"github.com/torpor-dev/torpor/internal/trust"
)

// reach says how a command that goes past the HTTP API finds a cluster's registry and store.
type reach struct {
	dir, store string
	join       []string
	rosters    []string // folders that may list the store servers
	readSecret func() (*trust.Keys, error)

	// These are set by settle.
	keys    *trust.Keys
	servers []actor.StoreServer // those of `torpor up`, if that is what --dir has, or those that a flag names
	alone   string              // the folder of a registry of one, if that is what --dir has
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

// openStore does not make a folder that is missing.
func (r *reach) openStore(ctx context.Context) (store.Scanner, error) {
	if _, err := os.Stat(r.store); err != nil && !strings.Contains(r.store, "://") {
		return nil, err
	}
	return store.Open(ctx, r.store)
}

func (r *reach) settle(cmd *cobra.Command) (err error) {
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

func (r *reach) readDir(cmd *cobra.Command) error {
	node := r.dir
	if processes, err := cluster.Processes(r.dir); err != nil {
		return err
	} else if len(processes) > 0 {
		r.noteProcesses(processes)
		node = processes[0].Dir
		if at := slices.Index(processes[0].Argv, "--store"); at >= 0 {
			r.store = cmp.Or(r.store, processes[0].Argv[at+1])
		}
		if err := cmd.Flags().Set("secret-file", cluster.SecretPath(r.dir)); err != nil {
			return err
		}
	}
	if len(r.join) == 0 {
		r.alone, r.store = filepath.Join(node, "registry"), cmp.Or(r.store, filepath.Join(node, "store"))
	}
	return nil
}

func (r *reach) connect(cmd *cobra.Command) (*registry.Registry, error) {
	if err := r.settle(cmd); err != nil {
		return nil, err
	}
	if r.alone != "" {
		addr, err := member.AddrIn(r.alone)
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
