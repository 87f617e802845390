package faults

import (
	"context"
	"fmt"
	"os/exec"
	"time"

	"github.com/torpor-dev/torpor/internal/lab/checker"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// repairTime is how long repair and the scrubber may take over a test's small store.
const repairTime = 3 * time.Minute

// CheckStore checks that every actor's newest checkpoint is readable now, and that it regains all its copies by itself.
func (in *Injector) CheckStore(ctx context.Context) error {
	check := func(args ...string) error {
		ctx, cancel := context.WithTimeout(ctx, repairTime)
		defer cancel()
		args = append([]string{"store", "check", "--dir", in.Cluster.Dir()}, args...)
		return run(exec.CommandContext(ctx, in.Cluster.Info().Processes[0].Argv[0], args...))
	}
	if err := check("--copies", "1"); err != nil {
		return fmt.Errorf("%w: %v", checker.ErrIntact, err)
	}
	for start := time.Now(); ; wait.Sleep(ctx, 3*time.Second) {
		err := check()
		if err == nil {
			in.Log.Info("the store has all its copies", "after", time.Since(start).Round(time.Second))
			return nil
		}
		if time.Since(start) > repairTime || ctx.Err() != nil {
			return fmt.Errorf("%w: %v after the faults: %v", checker.ErrRecovery, repairTime, err)
		}
	}
}
