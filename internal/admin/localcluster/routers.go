package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
)

// generations returns every process that runs as a router: the one in cluster.json, any that it has replaced, and any that is starting.
// A router has no folder to lock, so they are known by their name and their cluster's folder.
func (p Process) generations() (all []Process) {
	known := p.Argv[1 : slices.Index(p.Argv, "--cluster-dir")+2]
	running, _ := procfs.AllProcs()
	for _, proc := range running {
		if argv, _ := proc.CmdLine(); len(argv) > len(known) && slices.Equal(argv[1:][:len(known)], known) {
			all = append(all, Process{Name: p.Name, Dir: p.Dir, PID: proc.PID, Argv: argv})
		}
	}
	return all
}

// stopRouter stops every generation of a router. The nodes have stopped, so no stream is waited for.
func (r *run) stopRouter(p Process) error {
	for _, sig := range []os.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		ctx, cancel := context.WithTimeout(context.Background(), serverStopTimeout)
		defer cancel()
		err := poll(ctx, func() (bool, error) {
			left := p.generations()
			for _, one := range left {
				_ = errors.Join(one.Signal(sig), one.Signal(syscall.SIGCONT)) // These fail only if it has ended.
			}
			return len(left) == 0, nil
		})
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("%s has outlived SIGKILL, so it is stuck in the kernel: see dmesg", p.Name)
}
