//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/catalog"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/server"
	"github.com/torpor-dev/torpor/internal/storage/datakey"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A command that bypasses the nodes must make the checks that a node makes at its start. They are all in this file.

// A check of the store that says nothing for certain is made again after checkPause, for checkPatience. Both are judgements.
const (
	checkPause    = 250 * time.Millisecond
	checkPatience = 30 * time.Second
)

// connectAsPeer is connect for a command that does a node's work beside the nodes. It refuses a cluster of an earlier format.
func (access *directAccess) connectAsPeer(cmd *cobra.Command) (*registry.Registry, error) {
	reg, err := access.connect(cmd)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), checkPatience)
	defer cancel()
	if err := reg.CheckSameFormat(ctx); err != nil {
		reg.Close()
		return nil, err
	}
	return reg, nil
}

// reachStore returns the store of a running cluster, and the function that lets go of it.
func (access *directAccess) reachStore(ctx context.Context, reg *registry.Registry) (checkableStore, func(), error) {
	if access.store != "" {
		st, err := access.openStore(ctx)
		return st, func() { st.Close() }, err
	}
	servers := replica.New(access.keys, hostname(), newLog())
	servers.Lister = reg.Stores().List
	err := reg.Stores().Watch(ctx, servers.SetServers)
	if err == nil && len(servers.Servers()) == 0 {
		err = errNoServers
	}
	return servers, servers.Close, err
}

// checkStore returns nil if a store is the registry's own, and neither is an old copy. One of the secrets must open the store.
// If only the registry is old, the error wraps catalog.ErrBehind.
func checkStore(ctx context.Context, reg *registry.Registry, st store.ObjectStore, secrets ...*trust.Keys) (err error) {
	if reg.HalfRebuilt() {
		return fmt.Errorf("%w: its rebuild did not finish", catalog.ErrBehind)
	}
	c := catalog.Catalog{Store: st}
	for _, keys := range secrets {
		if c.Key, err = datakey.Load(ctx, st, keys); !errors.Is(err, datakey.ErrWrongSecret) {
			break
		}
	}
	if err != nil {
		return err
	}
	for began := time.Now(); ; {
		err := c.Check(ctx, reg)
		if err == nil || c.IsFinal(err) || time.Since(began) > checkPatience || wait.Sleep(ctx, checkPause) != nil {
			return err
		}
	}
}

// checkLoneStore is checkStore for a stopped node that has its own registry in a folder.
func checkLoneStore(ctx context.Context, registryDir string, st store.ObjectStore, secrets ...*trust.Keys) error {
	return withLoneRegistry(ctx, registryDir, secrets[0], func(reg *registry.Registry) error { return checkStore(ctx, reg, st, secrets...) })
}

// withLoneRegistry runs the registry of a stopped node during a call of use.
func withLoneRegistry(ctx context.Context, registryDir string, keys *trust.Keys, use func(*registry.Registry) error) error {
	if _, err := os.Stat(registryDir); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: its folder is missing", catalog.ErrBehind)
	}
	member, err := server.Start(ctx, server.Config{Dir: registryDir, Keys: keys})
	if err != nil {
		return err
	}
	defer member.Close()
	reg, err := registry.ConnectToRebuild(ctx, []string{member.Addr()}, keys)
	if err != nil {
		return err
	}
	defer reg.Close()
	return use(reg)
}
