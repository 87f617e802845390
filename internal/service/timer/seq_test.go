package timer

import (
	"context"
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/router"
	"github.com/torpor-dev/torpor/internal/storage/store/storetest"
)

// seqNoter is a router that answers each call, and notes which request it names as the one that set its timer.
type seqNoter struct {
	Router
	seqs []string
}

func (r *seqNoter) Do(_ context.Context, req *router.Request, emit func(peer.Event) error) error {
	r.seqs = append(r.seqs, req.Header.Get("Torpor-Timer-Seq"))
	return emit(peer.Event{Stage: peer.Begun})
}

func TestATimersCallNamesTheRequestThatSetIt(t *testing.T) {
	t.Parallel()
	c, dueTimer := oneActor(t, nil)
	noter := new(seqNoter)
	c.Router = noter
	for range 2 {
		storetest.Must(t, c.fire(t.Context(), dueTimer()))
	}
	if want := []string{"1", "2"}; !slices.Equal(noter.seqs, want) {
		t.Errorf("the calls named the requests %q, want %q", noter.seqs, want)
	}
}
