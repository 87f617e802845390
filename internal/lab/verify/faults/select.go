package faults

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// named selects the process with that name.
func named(name string) selector {
	return func(_ context.Context, in *Injector) ([]localcluster.Process, error) {
		p, ok := in.Cluster.Info().Process(name)
		if !ok {
			return nil, fmt.Errorf("the cluster has no process %q", name)
		}
		return []localcluster.Process{p}, nil
	}
}

// busyNode selects the node where the canary works.
func busyNode(ctx context.Context, in *Injector) ([]localcluster.Process, error) {
	return named(in.busy)(ctx, in)
}

// busyStore selects the store server beside the canary's node.
func busyStore(ctx context.Context, in *Injector) ([]localcluster.Process, error) {
	return named(strings.Replace(in.busy, localcluster.RoleNode, localcluster.RoleStore, 1))(ctx, in)
}

// machineOf returns the number in a process's name. The processes of one number stand for one machine.
func machineOf(name string) string {
	_, number, _ := strings.Cut(name, "-")
	return number
}

// machine selects the processes of one machine.
func machine(number string) selector {
	return func(_ context.Context, in *Injector) ([]localcluster.Process, error) {
		elsewhere := func(p localcluster.Process) bool { return machineOf(p.Name) != number }
		return slices.DeleteFunc(slices.Clone(in.Cluster.Info().Processes), elsewhere), nil
	}
}

// allBut picks all but n processes of a role.
func allBut(n int, role string) selector {
	return func(_ context.Context, in *Injector) ([]localcluster.Process, error) {
		all := in.Cluster.Info().Role(role)
		in.Rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
		return all[n:], nil
	}
}

// everything selects all the processes of the cluster.
func everything(_ context.Context, in *Injector) ([]localcluster.Process, error) {
	return in.Cluster.Info().Processes, nil
}
