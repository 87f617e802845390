package ownership

import "github.com/torpor-dev/torpor/internal/actor"

// RebasePlan is what the registry needs to give an actor another template.
type RebasePlan struct {
	// Before is the record with its old template and head.
	Before actor.Record
	// Snapshot, if set, keeps that head. The step is made only with it.
	Snapshot *ForkPlan
}

// Rebase is Reboot for a checkpoint that has another template's files. The same step makes a snapshot of the old head.
//
// Preconditions: the incarnation has done no work; snapshot was planned from r's head.
func Rebase(r actor.Record, c Checkpoint, by actor.Reboot, snapshot ForkPlan) Step {
	s := Reboot(Fork(r, snapshot).Record, c, by)
	s.Rebase.Snapshot = &snapshot
	return s
}
