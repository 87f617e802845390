package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// oldMember is one round. Member 3 lags, a snapshot is taken of member 2, and later the power fails everywhere.
// Member 2 returns on that snapshot, beside 3, and the nodes return with empty disks. Member 1 is the last to return.
func oldMember() round {
	registry2 := named("registry-2")
	registry3 := named("registry-3")
	return round{length: time.Second, outage: true, faults: []targetedFault{
		{kill, registry3},
		{snapshot, registry2},
		{powerOff, registry1},
		{oldDisk, registry2},
		{kill, allBut(0, localcluster.RoleStore)},
		{wipe, allBut(0, localcluster.RoleNode)},
		{returnLast, registry1},
	}}
}

// lostRegistry is one round, in which every member loses its disk, and the registry is rebuilt from the store.
//
// Three nodes die with their work unsaved. The fourth stops in order, and so brings the catalog up to date. Otherwise the
// rebuild could forget the ids of the last moment's requests, as docs/protocol.md says, and the checker allows no id to run twice.
func lostRegistry() round {
	return round{length: time.Second, outage: true, node: "node-1", faults: []targetedFault{
		{powerOff, node1},
		{powerOff, named("node-2")},
		{powerOff, named("node-3")},
		{shutDown, named("node-4")},
		{wipe, allBut(0, localcluster.RoleRegistry)},
		{rebuild, registry1},
	}}
}

// rebuild injects nothing. When the round ends, it rebuilds the registry and starts the nodes, as an operator would.
var rebuild = faultType{kind: "rebuild", do: func(context.Context, *Injector, localcluster.Process) error { return nil },
	undo: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		info := in.Cluster.Info()
		err := run(exec.CommandContext(ctx, info.Processes[0].Argv[0], "registry", "rebuild", "--dir", in.Cluster.Dir()))
		for _, node := range info.Role(localcluster.RoleNode) {
			err = errors.Join(err, restart(ctx, in, node))
		}
		return err
	}}

// snapshot takes the copy that oldDisk later puts back, from a process that goes on running. The load then outdates it.
var snapshot = faultType{kind: "snapshot", do: func(ctx context.Context, _ *Injector, p localcluster.Process) error {
	if err := p.Signal(syscall.SIGSTOP); err != nil {
		return err
	}
	err := run(exec.Command("cp", "--archive", "--sparse=always", p.Dir, p.Dir+".old"))
	err = errors.Join(err, p.Signal(syscall.SIGCONT))
	wait.Sleep(ctx, brief)
	return err
}}

// These leave it to a later fault of the round to start the process again.
var (
	powerOff = faultType{kind: "power-off", do: stop(syscall.SIGKILL), stopsRouter: true}
	shutDown = faultType{kind: "shut-down", do: stop(syscall.SIGTERM), stopsRouter: true}
)

// returnLast starts a member only once each of the others has said that it cannot go on without it.
var returnLast = faultType{kind: "return-last", do: noteLogs, undo: func(ctx context.Context, in *Injector, p localcluster.Process) error {
	var err error
	for _, other := range in.Cluster.Info().Role(localcluster.RoleRegistry) {
		if other.Name != p.Name {
			err = errors.Join(err, in.awaitLog(ctx, other, "start the missing member"))
		}
	}
	return errors.Join(err, restart(ctx, in, p))
}}

// noteLogs has awaitLog pass over what the members have logged so far.
func noteLogs(_ context.Context, in *Injector, _ localcluster.Process) error {
	in.logSizes = map[string]int64{}
	for _, p := range in.Cluster.Info().Role(localcluster.RoleRegistry) {
		info, err := os.Stat(p.Log())
		if err != nil {
			return err
		}
		in.logSizes[p.Name] = info.Size()
	}
	return nil
}

// awaitLog waits until p has logged text since the last call of noteLogs.
func (in *Injector) awaitLog(ctx context.Context, p localcluster.Process, text string) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for ctx.Err() == nil {
		log, err := os.ReadFile(p.Log())
		if err != nil || strings.Contains(string(log[in.logSizes[p.Name]:]), text) {
			return err
		}
		wait.Sleep(ctx, 100*time.Millisecond)
	}
	return fmt.Errorf("%w: %s never logged %q", checker.ErrRecovery, p.Name, text)
}
