package registry

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func TestAnIdempotencyKeyIsSpentForADayAndThenLeavesNoRow(t *testing.T) {
	r, ctx := start(t)
	var attempts int
	begin := func(served time.Duration) Attempt {
		check(r.ServiceClock().Advance(ctx, func(Clock) Clock { return Clock{Now: served} }))
		attempts++
		return must(r.Workspaces().BeginAttempt(ctx, "acme", "job", true, Attempt{Seed: fmt.Sprint(attempts)}))
	}
	refused := begin(0)
	check(r.Workspaces().EndAttempt(ctx, refused))
	kept := begin(attemptDay - 1)
	check(r.Workspaces().EndAttempt(ctx, refused)) // This is a late copy.
	kept.Succeeded = true
	check(r.Workspaces().EndAttempt(ctx, kept))
	repeat := begin(2*attemptDay - 1)
	equal(t, "the attempt that has the key a day later", []any{repeat.Seed, repeat.Succeeded}, []any{"2", true})
	equal(t, "the attempt that has it after that", begin(2*attemptDay).Seed, "4")
	equal(t, "what a router gets that read the clock a moment earlier", begin(2*attemptDay-1).Seed, "4")
	equal(t, "the rows that are left", len(first(r.Page(ctx, schema.Prefixed(schema.AttemptPrefix), 10))), 1)
}

func TestATenantsIdempotencyKeysAreBounded(t *testing.T) {
	r, ctx := start(t)
	begin := func(bounded bool) (Attempt, error) {
		return r.Workspaces().BeginAttempt(ctx, "acme", "job", bounded, Attempt{})
	}
	a := must(begin(true))
	var others []*pb.RequestOp
	for i := range attemptsPerShard + 1 {
		others = append(others, kv.Put(fmt.Sprint(a.row, i), nil))
	}
	must(r.Txn(ctx, &pb.TxnRequest{Success: kv.Folded(others)}))
	equal(t, "what a repeat finds", must(begin(true)).revision, a.revision)
	check(r.Workspaces().EndAttempt(ctx, a))
	_, err := begin(true)
	equal(t, "the code for a new key", actor.CodeOf(err), actor.Overloaded)
	must(begin(false))
}
