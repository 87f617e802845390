package ownership

import (
	"fmt"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

func TestAFallbackIsGivenUpOnlyOnceTheNextHasBeenOutlived(t *testing.T) {
	var r actor.Record
	for i, step := range []struct {
		what                string
		lived               time.Duration
		asked, open, exited bool
		want                string
	}{
		{what: "the first checkpoint", asked: true, want: "[0]"},
		{what: "the second", asked: true, want: "[1 0]"},
		{what: "the third", asked: true, want: "[2 1 0]"},
		{what: "a quick answer", asked: true, lived: ProofOfLife - 1, want: "[2 1 0]"},
		{what: "an answer that may have come at once", asked: true, lived: time.Hour, want: "[2 1 0]"},
		{what: "no request", lived: time.Hour, want: "[2 1 0]"},
		{what: "no answer", asked: true, open: true, want: "[2 1 0]"},
		{what: "an answer after an exit", asked: true, exited: true, want: "[2 1 0]"},
		{what: "a late answer", asked: true, want: "[8 2 1 0]"},
		{what: "the next answer", asked: true, want: "[8 2 1 0]"},
		{what: "another long wait", asked: true, lived: ProofOfLife, want: "[8 2 1 0]"},
		{what: "an answer long after the heir's cut", asked: true, want: "[11 8 2 1]"},
	} {
		r.Exits = actor.Exits{}
		if step.exited {
			r.Exits.Count = 1
		}
		if step.asked {
			r.Seq++
		}
		c := Checkpoint{Head: actor.Head{Epoch: actor.Epoch(i + 1), Build: "build"}, Seq: r.Seq, Lived: step.lived}
		if step.open {
			c.Open = Ranges([]actor.Seq{r.Seq})
		}
		c.Fallbacks = NextFallbacks(r, c)
		r = Commit(r, c).Record
		if got := fmt.Sprint(r.FallbackNumbers()); got != step.want {
			t.Fatalf("after %s, the fallbacks are %s, want %s", step.what, got, step.want)
		}
	}
}

// Whenever the guest decides to exit, and for LongProof afterwards, some fallback is from before that.
func TestOneFallbackIsMuchOlder(t *testing.T) {
	const every = 10 * time.Second
	r := Activate(actor.Record{UID: uid}, ann).Record
	withHeir := 0
	const saves = int(10 * time.Hour / every)
	for range saves {
		r = saved(deliver(r), false, every)
		oldest := r.Fallbacks[0]
		age := time.Duration(r.Head.Epoch-oldest.Epoch) * every
		if oldest.Epoch > 0 && age < LongProof || age > elderTerm+2*LongProof || len(r.Fallbacks) > 4 {
			t.Fatalf("checkpoint %d has the fallbacks %v", r.Head.Epoch, r.FallbackNumbers())
		}
		withHeir += len(r.Fallbacks) / 4
	}
	if withHeir > saves/4 {
		t.Errorf("it had four fallbacks at %d of %d checkpoints", withHeir, saves)
	}
}
