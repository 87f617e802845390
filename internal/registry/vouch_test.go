package registry

import (
	"context"
	"errors"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
)

// The mark may speak for a copy of this node's store.
func TestAChangeIsNotConfirmedByAMarkThatIsKeptBack(t *testing.T) {
	r, ctx := start(t)
	writer := dial(t, r.pool.seeds...)
	revision := must(writer.Catalog().Begin(ctx)).Revision
	r.Catalog().HoldMarks()
	mark := Mark{Claim: 1, Reached: revision, Logged: revision}
	check(writer.Catalog().RaiseMark(ctx, mark))

	refusal := errors.New("the store refuses")
	twoTries, end := context.WithCancel(ctx)
	defer end()
	tries := 0
	r.Catalog().SetInterimWriter(func(context.Context, int64) error {
		tries++
		if tries == 2 {
			end()
		}
		return refusal
	})
	equal(t, "the outcome", actor.CodeOf(r.awaitInterim(twoTries, revision, refusal)), actor.Unconfirmed)

	r.Catalog().Vouch(mark)
	check(r.awaitInterim(ctx, revision, refusal))
}
