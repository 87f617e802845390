package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

func (in *Injector) keys() (*trust.Keys, error) {
	secret, err := os.ReadFile(localcluster.SecretPath(in.Cluster.Dir()))
	if err != nil {
		return nil, err
	}
	return trust.New(strings.TrimSpace(string(secret)))
}

// status asks one member of the registry about itself.
func (in *Injector) status(ctx context.Context, p localcluster.Process) (*etcdserverpb.StatusResponse, error) {
	keys, err := in.keys()
	if err != nil {
		return nil, err
	}
	conn, err := grpc.NewClient(p.Addr, grpc.WithTransportCredentials(credentials.NewTLS(keys.TLS())), grpc.WithNoProxy())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return etcdserverpb.NewMaintenanceClient(conn).Status(ctx, &etcdserverpb.StatusRequest{})
}

// leader is the registry's leader. It waits until every member is back and agrees, so that faults come one at a time.
func leader(ctx context.Context, in *Injector) ([]localcluster.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for {
		p, err := in.findLeader(ctx)
		if err == nil {
			return []localcluster.Process{p}, nil
		}
		wait.Sleep(ctx, 100*time.Millisecond)
		if ctx.Err() != nil {
			return nil, errors.Join(checker.ErrRecovery, err)
		}
	}
}

func (in *Injector) findLeader(ctx context.Context) (localcluster.Process, error) {
	byID := map[uint64]localcluster.Process{}
	leaders := map[uint64]bool{}
	for _, p := range in.Cluster.Info().Role(localcluster.RoleRegistry) {
		status, err := in.status(ctx, p)
		if err != nil || status.IsLearner {
			return p, errors.Join(errors.New(p.Name+" is no voting member of the registry"), err)
		}
		byID[status.Header.MemberId] = p
		leaders[status.Leader] = true
	}
	for id, p := range byID {
		if len(leaders) == 1 && leaders[id] {
			return p, nil
		}
	}
	return localcluster.Process{}, errors.New("the registry's members agree on no leader")
}

// revoke ends every lease at once, through a member of the registry.
var revoke = faultType{kind: "revoke", do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
	keys, err := in.keys()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	r, err := registry.Connect(ctx, []string{p.Addr}, keys, "", nil)
	if err != nil {
		return err
	}
	defer r.Close()
	ended, err := r.Nodes().ExpireLeases(ctx)
	if err == nil && ended < len(in.Cluster.Info().Routers) {
		return errors.New("there are fewer leases than nodes")
	}
	return err
}}

// awaitNoLease returns once no node has a lease.
func (in *Injector) awaitNoLease(ctx context.Context) error {
	keys, err := in.keys()
	if err != nil {
		return err
	}
	var addrs []string
	for _, p := range in.Cluster.Info().Role(localcluster.RoleRegistry) {
		addrs = append(addrs, p.Addr)
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	r, err := registry.Connect(ctx, addrs, keys, "", nil)
	if err != nil {
		return err
	}
	defer r.Close()
	for _, p := range in.Cluster.Info().Role(localcluster.RoleNode) {
		for {
			has, err := r.Nodes().HasLease(ctx, p.Name)
			if err != nil {
				return fmt.Errorf("wait for the lease of %s to run out: %w", p.Name, err)
			}
			if !has {
				break
			}
			wait.Sleep(ctx, 100*time.Millisecond)
		}
	}
	return nil
}

// leasesRanOut checks that each node has lost its lease n times, or the faults have shown nothing.
func leasesRanOut(n int) func(context.Context, *Injector) error {
	return func(_ context.Context, in *Injector) error {
		for _, p := range in.Cluster.Info().Role(localcluster.RoleNode) {
			log, err := os.ReadFile(p.Log())
			if err != nil {
				return err
			}
			if got := strings.Count(string(log), "lease ran out"); got < n {
				return fmt.Errorf("%w: %s lost its lease %d times, want %d", checker.ErrWeak, p.Name, got, n)
			}
		}
		return nil
	}
}
