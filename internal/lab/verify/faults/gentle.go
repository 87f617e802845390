package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
)

// These are what an operator does on purpose, with the commands of docs/deploy.md.
var (
	// drain also restarts the node, which must stay drained.
	drain = faultType{kind: "drain", stopsRouter: true, do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		if err := drainNode(ctx, in, p); err != nil {
			return err
		}
		if err := stop(syscall.SIGTERM)(ctx, in, p); err != nil {
			return err
		}
		if err := restart(ctx, in, p); err != nil {
			return err
		}
		starting, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		return in.Cluster.Ready(starting, p.Name)
	}, undo: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		c := in.Cluster.Client(slices.Index(in.Cluster.Info().Routers, p.Router))
		defer c.HTTP.CloseIdleConnections()
		if n, err := c.Node(ctx, p.Name); err != nil || n.State == "serving" {
			return errors.Join(fmt.Errorf("%s is not drained after its restart", p.Name), err)
		}
		return in.torpor(ctx, p.Router, "node", "undrain", p.Name)
	}}

	// replace has a node leave for good, and one with an empty disk join in its place.
	replace = faultType{kind: "replace", stopsRouter: true, do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		if err := drainNode(ctx, in, p); err != nil {
			return err
		}
		if err := stop(syscall.SIGTERM)(ctx, in, p); err != nil {
			return err
		}
		return empty(p)
	}, undo: restart}
)

// drainNode drains p. It then checks that the canary, which has a hold, runs elsewhere although nobody has called it.
func drainNode(ctx context.Context, in *Injector, p localcluster.Process) error {
	if err := in.torpor(ctx, p.Router, "node", "drain", p.Name); err != nil {
		return err
	}
	if node, err := in.Canary.Where(ctx); err != nil || node == "" || node == p.Name {
		return errors.Join(fmt.Errorf("%w: after the drain of %s, the canary's hold goes on at %q", checker.ErrGentle, p.Name, node), err)
	}
	return nil
}

// slowly injects the faults while the canary is serving a slow request, which came through the nth node.
func (r round) slowly(n int) round {
	r.via = "node-" + strconv.Itoa(n)
	return r
}

// streaming is slowly, with a stream.
func (r round) streaming(n int) round {
	r.stream = true
	return r.slowly(n)
}

// rolling restarts every process. Each node has slow work in hand: for an actor of its own, or only as a router.
func rolling() []round {
	roll := func(name string) round { return inject(0, terminate, named(name)) }
	return []round{
		roll("registry-1"), roll("registry-2"), roll("registry-3"),
		roll("store-1"), roll("store-2"), roll("store-3"), roll("store-4"),
		roll("node-1").on("node-1").slowly(2),
		roll("node-2").on("node-1").slowly(2),
		roll("node-3").on("node-1").streaming(3),
		inject(0, terminate, oneOfEach...).on("node-4").streaming(1), // as when a machine is rebooted
	}
}

// awaitReady returns as soon as an operator would be told to go on.
func (in *Injector) awaitReady(ctx context.Context) error {
	info := in.Cluster.Info()
	nodes := len(info.Role(localcluster.RoleNode))
	return in.torpor(ctx, info.Routers[0], "ready", "--wait", recoveryTimeout.String(), "--nodes", strconv.Itoa(nodes))
}

// torpor runs a torpor command against a router.
func (in *Injector) torpor(ctx context.Context, router string, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*recoveryTimeout)
	defer cancel()
	info := in.Cluster.Info()
	cmd := exec.CommandContext(ctx, info.Processes[0].Argv[0], args...)
	cmd.Env = append(os.Environ(), "TORPOR_URL="+router, "TORPOR_TOKEN="+info.Token)
	return run(cmd)
}
