package faults

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
)

var (
	kill      = faultType{kind: checker.FaultKill, do: signal(syscall.SIGKILL), undo: restart, stopsRouter: true}
	freeze    = faultType{kind: "freeze", do: signal(syscall.SIGSTOP), undo: signal(syscall.SIGCONT), stopsRouter: true}
	terminate = faultType{kind: "terminate", do: stop(syscall.SIGTERM), undo: restart, stopsRouter: true}
)

// action is the do or the undo of a faultType.
type action = func(context.Context, *Injector, localcluster.Process) error

func signal(sig syscall.Signal) action {
	return func(_ context.Context, _ *Injector, p localcluster.Process) error { return p.Signal(sig) }
}

// stop signals a process, and waits for its end.
func stop(sig syscall.Signal) action {
	return func(ctx context.Context, _ *Injector, p localcluster.Process) error {
		if err := p.Signal(sig); err != nil {
			return err
		}
		return awaitEnd(ctx, p)
	}
}

var errStillRuns = errors.New("it still runs")

func awaitEnd(ctx context.Context, p localcluster.Process) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, errStillRuns)
	defer cancel()
	return p.Wait(ctx)
}

func restart(_ context.Context, in *Injector, p localcluster.Process) error {
	return in.Cluster.Restart(p.Name)
}

// mostPasses is how often a node may have to pass a step before it crashes there.
const mostPasses = 4

// crashAt has a node kill itself at a step of a save, or of a move between rungs.
func crashAt(step string) faultType {
	return faultType{kind: "crash-at-" + step, stopsRouter: true, do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		if err := in.restartToCrash(p, step); err != nil {
			return err
		}
		return awaitEnd(ctx, p)
	}, undo: restart}
}

// restartToCrash starts a node again, so that it kills itself once it has passed a step a few times.
func (in *Injector) restartToCrash(p localcluster.Process, step string) error {
	return in.Cluster.Restart(p.Name, fmt.Sprintf("TORPOR_CRASH_AT=%s:%d", step, 2+in.Rand.IntN(mostPasses-1)))
}

// shiftClock starts a process again with its monotonic clocks a year ahead, so
// they jump back for whatever moves from it to another. That is all that a time
// namespace can do: the wall clock cannot be set for one process alone.
var shiftClock = faultType{
	kind:        "shift-clock",
	stopsRouter: true,
	do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		if err := stop(syscall.SIGKILL)(ctx, in, p); err != nil {
			return err
		}
		log, err := os.OpenFile(p.Log(), os.O_WRONLY|os.O_APPEND, 0)
		if err != nil {
			return err
		}
		defer log.Close()
		const year = "31536000"
		cmd := exec.Command("unshare", slices.Concat([]string{"--time", "--monotonic", year, "--boottime", year, "--"}, p.Argv)...)
		cmd.Stdout = log
		cmd.Stderr = log
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		if err := cmd.Start(); err != nil {
			return err
		}
		go cmd.Wait()
		return localcluster.Announce(in.Cluster.Dir(), p.Name, cmd.Process.Pid)
	},
}

// killVolumes kills the child of a node that serves its actors' files.
var killVolumes = faultType{kind: "kill-volumes", do: func(_ context.Context, _ *Injector, p localcluster.Process) error {
	killed := 0
	for _, pid := range children(p.PID) {
		handle, err := os.FindProcess(pid) // a pidfd, taken before we look at whose it is
		if err != nil {
			continue
		}
		cmdline, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		argv := strings.Split(string(cmdline), "\x00")
		if len(argv) > 1 && strings.Contains(filepath.Base(argv[0])+argv[1], "volume") &&
			slices.Contains(children(p.PID), pid) && handle.Kill() == nil {
			killed++
		}
		handle.Release()
	}
	if killed == 0 {
		return errors.New("it has no volume server")
	}
	return nil
}}

func children(pid int) (pids []int) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, path := range threads {
		list, _ := os.ReadFile(path) // a thread may end
		for field := range strings.FieldsSeq(string(list)) {
			if child, err := strconv.Atoi(field); err == nil {
				pids = append(pids, child)
			}
		}
	}
	return pids
}
