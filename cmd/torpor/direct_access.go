//go:build linux

package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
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
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// directAccess says how a command finds a cluster's registry and store when it bypasses the HTTP API.
type directAccess struct {
	dir        string   // dir is the folder of `torpor up`, or of a node that stands alone.
	store      string   // store is the nodes' --store. It is empty if they use store servers.
	join       []string // join has the addresses of registry members.
	rosterDirs []string // rosterDirs are folders that may hold a list of the store servers.
	readSecret func() (*trust.Keys, error)

	named    []actor.StoreServer // named has the store servers of the join file.
	founding bool                // founding is set if the store may be new, and so need not exist yet.

	// These are set by resolve.
	keys            *trust.Keys
	servers         []actor.StoreServer // servers are the store servers of `torpor up`, and any that --servers names.
	memberDirs      []string            // memberDirs are the folders in dir of the members that join names.
	soloRegistryDir string              // soloRegistryDir is set if dir holds a single node, which has its own registry.
}

func directAccessFlags(cmd *cobra.Command) *directAccess {
	access := &directAccess{readSecret: secretFlag(cmd)}
	cmd.Flags().StringVar(&access.dir, "dir", "", "the `folder` of a cluster on this machine, or of a node that stands alone")
	cmd.Flags().StringSliceVar(&access.join, "join", nil, "or else, `HOST[:PORT]` of one or more registry members")
	jsonFlag(cmd)
	return access
}

var errNoServers = errors.New("the cluster has no store servers: give the --store that its nodes have")

func (access *directAccess) storeFlag(cmd *cobra.Command) {
	cmd.Flags().StringVar(&access.store, "store", "", "the nodes' --store, if they have one: a `folder` or s3://BUCKET")
}

// openStore opens the folder or bucket that --store names. It refuses a folder that is missing, unless it is founding.
func (access *directAccess) openStore(ctx context.Context) (store.Scanner, error) {
	if _, err := os.Stat(access.store); err != nil && !access.founding && !strings.Contains(access.store, "://") {
		return nil, err
	}
	return store.Find(ctx, access.store)
}

// resolve checks the flags, works out from --dir what they leave unsaid, and reads the secret.
func (access *directAccess) resolve(cmd *cobra.Command) (err error) {
	if (access.dir == "") == (len(access.join) == 0) {
		return errors.New("give either --dir or --join")
	}
	for i, addr := range access.join {
		access.join[i] = withPort(addr, registryPort)
	}
	if access.dir != "" {
		if err := access.readDir(cmd); err != nil {
			return err
		}
	}
	access.keys, err = access.readSecret()
	return err
}

// readDir finds the registry, the store and the secret of whatever --dir holds.
func (access *directAccess) readDir(cmd *cobra.Command) error {
	node := access.dir
	processes, err := localcluster.Processes(access.dir)
	if err != nil {
		return err
	}
	if len(processes) > 0 {
		access.noteProcesses(processes)
		node = processes[0].Dir
		if at := slices.Index(processes[0].Argv, "--store"); at >= 0 {
			access.store = cmp.Or(access.store, processes[0].Argv[at+1])
		}
		if err := cmd.Flags().Set("secret-file", localcluster.SecretPath(access.dir)); err != nil {
			return err
		}
	}
	if len(access.join) == 0 {
		access.soloRegistryDir = filepath.Join(node, "registry")
		access.store = cmp.Or(access.store, filepath.Join(node, "store"))
	}
	return nil
}

// connect resolves the flags, and connects to the cluster's registry, which must be running.
func (access *directAccess) connect(cmd *cobra.Command) (*registry.Registry, error) {
	if err := access.resolve(cmd); err != nil {
		return nil, err
	}
	if access.soloRegistryDir != "" {
		addr, err := server.AddrIn(access.soloRegistryDir)
		if err != nil {
			return nil, fmt.Errorf("%s holds no cluster: give the --dir that `torpor up` or `torpor node` was given", access.dir)
		}
		access.join = []string{addr}
		access.memberDirs = []string{access.soloRegistryDir}
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), 15*time.Second)
	defer cancel()
	if err := access.awaitOwnMember(ctx); err != nil {
		return nil, err
	}
	if access.soloRegistryDir != "" { // A member that was still starting may have taken another address.
		addr, err := server.AddrIn(access.soloRegistryDir)
		if err != nil {
			return nil, err
		}
		access.join = []string{addr}
	}
	reg, err := registry.Connect(ctx, access.join, access.keys, "", nil)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("%w\nStart the cluster first", err)
	}
	if err != nil {
		return nil, err
	}
	if err := reg.CheckFormat(ctx); err != nil {
		reg.Close()
		return nil, err
	}
	return reg, nil
}

// memberPoll is how often awaitOwnMember looks, and how long it gives each address to answer.
const memberPoll = 200 * time.Millisecond

// awaitOwnMember returns nil once a registry member listens in --dir, or at once if none is expected. A copy of a cluster's folder
// has the original's addresses and secret, so without this a command for the copy would act on the original.
func (access *directAccess) awaitOwnMember(ctx context.Context) error {
	if access.dir == "" || len(access.memberDirs) == 0 {
		return nil
	}
	for {
		// A member locks its folder before it listens, so the folders are looked at second.
		answering := slices.IndexFunc(access.join, func(addr string) bool { return accepts(ctx, addr) })
		starting := false
		for _, dir := range access.memberDirs {
			held, listens, err := server.LookIn(dir)
			if err != nil {
				return err
			}
			if listens {
				return access.refuseOthersMembers(ctx)
			}
			starting = starting || held
		}
		if answering >= 0 && !starting {
			return fmt.Errorf("no cluster runs in %s, and another has its address %s\n%s", access.dir, access.join[answering], adviceForACopy)
		}
		if err := wait.Sleep(ctx, memberPoll); err != nil {
			return fmt.Errorf("no registry member runs in %s: %w\nStart the cluster first", access.dir, err)
		}
	}
}

const adviceForACopy = "If that folder is a copy, give the original's --dir, or start the copy first"

// refuseOthersMembers fails if a member with this secret has one of the addresses, and does not run in the folder for that address.
// One member of a copy can listen while the original's member of that name is down.
func (access *directAccess) refuseOthersMembers(ctx context.Context) error {
	for i, dir := range access.memberDirs {
		isVacant := func() bool {
			held, _, err := server.LookIn(dir)
			return err == nil && !held
		}
		if isVacant() && access.knowsSecret(ctx, access.join[i]) && isVacant() { // The folder's own member may have started meanwhile.
			return fmt.Errorf("the member at %s does not run in %s\n%s", access.join[i], access.dir, adviceForACopy)
		}
	}
	return nil
}

// knowsSecret reports whether a process of a cluster with this secret listens at addr.
func (access *directAccess) knowsSecret(ctx context.Context, addr string) bool {
	if !accepts(ctx, addr) {
		return false
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: 5 * time.Second}, Config: access.keys.TLS()}
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}

// accepts reports whether anything listens at addr.
func accepts(ctx context.Context, addr string) bool {
	conn, err := (&net.Dialer{Timeout: memberPoll}).DialContext(ctx, "tcp", addr)
	if err == nil {
		conn.Close()
	}
	return err == nil
}
