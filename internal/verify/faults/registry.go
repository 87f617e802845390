package faults

import (
	"context"
	"errors"
	"os"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/torpor-dev/torpor/internal/cluster"
	"github.com/torpor-dev/torpor/internal/history"
	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/trust"
)

func (in *Injector) keys() (*trust.Keys, error) {
	secret, err := os.ReadFile(cluster.SecretPath(in.Cluster.Dir()))
	if err != nil {
		return nil, err
	}
	return trust.New(strings.TrimSpace(string(secret)))
}

// etcd connects to one member of the registry.
func (in *Injector) etcd(p cluster.Process) (*clientv3.Client, error) {
	keys, err := in.keys()
	if err != nil {
		return nil, err
	}
	return clientv3.New(clientv3.Config{Endpoints: []string{p.Addr}, TLS: keys.TLS(), Logger: zap.NewNop()})
}

// leader is the registry's leader. It waits until every member is back and agrees, so that faults come one at a time.
func leader(ctx context.Context, in *Injector) ([]cluster.Process, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		p, err := in.findLeader(ctx)
		if err == nil {
			return []cluster.Process{p}, nil
		}
		if sleep(ctx, 100*time.Millisecond); ctx.Err() != nil {
			return nil, errors.Join(history.ErrRecovery, err)
		}
	}
}

func (in *Injector) findLeader(ctx context.Context) (cluster.Process, error) {
	byID, leaders := map[uint64]cluster.Process{}, map[uint64]bool{}
	for _, p := range in.Cluster.Info().Role(cluster.RoleRegistry) {
		c, err := in.etcd(p)
		if err != nil {
			return p, err
		}
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		status, err := c.Status(brief, p.Addr)
		cancel()
		c.Close()
		if err != nil || status.IsLearner {
			return p, errors.Join(errors.New(p.Name+" is no voting member of the registry"), err)
		}
		byID[status.Header.MemberId], leaders[status.Leader] = p, true
	}
	for id, p := range byID {
		if len(leaders) == 1 && leaders[id] {
			return p, nil
		}
	}
	return cluster.Process{}, errors.New("the registry's members agree on no leader")
}

// revoke ends every lease at once, through a member of the registry.
var revoke = harm{kind: "revoke", do: func(ctx context.Context, in *Injector, p cluster.Process) error {
	keys, err := in.keys()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r, err := registry.Connect(ctx, []string{p.Addr}, keys, "", nil)
	if err != nil {
		return err
	}
	defer r.Close()
	ended, err := r.ExpireLeases(ctx)
	if err == nil && ended < len(in.Cluster.Info().Routers) {
		return errors.New("there are fewer leases than nodes")
	}
	return err
}}
