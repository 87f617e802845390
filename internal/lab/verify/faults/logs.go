package faults

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// awaitLogs returns once every node has a log. Without that, a fault of keepers would show nothing.
func awaitLogs(ctx context.Context, in *Injector) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, p := range in.Cluster.Info().Role(localcluster.RoleNode) {
		for {
			has, err := in.metric(ctx, p, "torpor_log")
			if has == 1 {
				break
			}
			if wait.Sleep(ctx, 100*time.Millisecond) != nil {
				return errors.Join(fmt.Errorf("%w: %s has no log", checker.ErrRecovery, p.Name), err)
			}
		}
	}
	return nil
}

// briefly returns a fault that is undone as soon as it has been done, and so before the round's other faults are.
func briefly(f faultType) faultType {
	return faultType{kind: f.kind, do: func(ctx context.Context, in *Injector, p localcluster.Process) error {
		return errors.Join(f.do(ctx, in, p), f.undo(ctx, in, p))
	}}
}
