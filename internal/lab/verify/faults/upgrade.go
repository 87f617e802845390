package faults

import (
	"context"
	"strconv"
	"syscall"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

// UpgradeStep is one step of Upgrade.
type UpgradeStep struct{ round round }

// Upgrade returns a scenario of the steps of a rolling upgrade. It is not among Scenarios, since it needs a second program.
func Upgrade(steps ...UpgradeStep) Scenario {
	s := Scenario{Name: "upgrade", About: "change the program of one machine at a time", Gentle: true}
	for _, step := range steps {
		s.rounds = append(s.rounds, step.round)
	}
	return s
}

// Install restarts the nth node, store server and member with another program, as if they were one machine's.
// The canary works on the second node. Any other has a slow request to it in hand meanwhile, or a stream.
func Install(program string, n int) UpgradeStep {
	install := faultType{kind: "install", stopsRouter: true, do: stop(syscall.SIGTERM)}
	install.undo = func(ctx context.Context, in *Injector, p localcluster.Process) error {
		if err := in.Cluster.SetProgram(p.Name, program); err != nil {
			return err
		}
		return restart(ctx, in, p)
	}
	number := strconv.Itoa(n)
	r := inject(0, install, named("node-"+number), named("store-"+number)).on("node-2")
	if n <= 3 {
		r = r.and(install, named("registry-"+number))
	}
	if n%2 == 0 {
		return UpgradeStep{r.streaming(4)}
	}
	return UpgradeStep{r.slowly(n)}
}

// Kill kills the nth node, store server and member while that node has unsaved work, and starts them again with the same program.
func Kill(n int) UpgradeStep {
	number := strconv.Itoa(n)
	return UpgradeStep{inject(long, kill, named("node-"+number), named("store-"+number), named("registry-"+number)).on("node-" + number)}
}

// Operate calls do while the cluster is whole and under load.
func Operate(do func(context.Context, *localcluster.Running) error) UpgradeStep {
	operate := faultType{kind: "operate", do: func(ctx context.Context, in *Injector, _ localcluster.Process) error {
		return do(ctx, in.Cluster)
	}}
	return UpgradeStep{inject(0, operate, node1)}
}
