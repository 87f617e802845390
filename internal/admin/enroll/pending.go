package enroll

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A server does not in general enrol again in a registry that omits it. It may have been retired, and a node would take
// the first three to come back for a new cluster's. A rebuild lists it again, from the catalog.
//
// But until the catalog has an enrolment, nothing else can bring that back. So it is pending for that time, and a server
// that is still empty makes it again if the registry loses it. That is just what a server with an empty folder would do.

// pendingFile exists while an enrolment is pending. It has the registry.Registry.Instance in which that was made.
const pendingFile = "enrolment-pending"

func notePending(dir, instance string) {
	// If the disk is full, the server only goes without a second enrolment.
	_ = os.WriteFile(filepath.Join(dir, pendingFile), []byte(instance), 0o600)
}

// keepEnrolled returns once the enrolment of s is no longer pending, or ctx ends.
func keepEnrolled(ctx context.Context, s actor.StoreServer, join []string, keys *trust.Keys) {
	path := filepath.Join(s.Dir, pendingFile)
	for ; ctx.Err() == nil; wait.Sleep(ctx, time.Second) {
		instance, _ := os.ReadFile(path)
		if len(instance) == 0 {
			return
		}
		lost, err := storelist.AwaitEnrolment(ctx, join, keys, s.Name, string(instance))
		if err != nil {
			continue
		}
		if !lost || seaweed.HoldsData(s.Dir) {
			_ = os.Remove(path) // If this fails, the next start comes to the same end.
			return
		}
		if instance, err := register(ctx, s, folder{empty: true, named: true}, join, keys); err == nil {
			notePending(s.Dir, instance)
		}
	}
}
