package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
)

// goesOnInCut is a guest that goes on during its first cut, as a real one does once its memory has been fixed.
// Its ledger is fixed later. If crashes is set, the guest dies at its second cut.
type goesOnInCut struct {
	node.Instance
	cuts    *atomic.Int64
	goOn    chan struct{}
	crashes bool
}

func (g goesOnInCut) Cut() (node.Cut, error) {
	switch n := g.cuts.Add(1); {
	case n == 1:
		close(g.goOn)
		g.awaitAnswer()
	case n == 2 && g.crashes || g.Err() != nil:
		g.Close()
		return nil, errors.New("the guest has died")
	}
	return g.Instance.Cut()
}

// awaitAnswer gives the node a second to put the first request's answer in the ledger, which it must not do.
func (g goesOnInCut) awaitAnswer() {
	for range 100 {
		if _, kept, _ := g.Ledger().Answer(context.Background(), 1); kept {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// A checkpoint must not hold an answer whose work its memory lacks. The answer goes with the next checkpoint.
func TestAnAnswerThatEndsDuringACutIsNotInThatCheckpoint(t *testing.T) {
	for _, crashes := range []bool{true, false} {
		t.Run(fmt.Sprint("crashes=", crashes), func(t *testing.T) {
			var cuts atomic.Int64
			goOn := make(chan struct{})
			g := newRig(t, 1, 1, func(cfg *node.Config) {
				cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
					return goesOnInCut{g, &cuts, goOn, crashes}, nil
				}}
			})
			g.runtime.Serve = func(_ *nodetest.Instance, w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Content-Length", "5")
				http.NewResponseController(w).Flush()
				<-goOn
				io.WriteString(w, "saved")
			}
			a := g.create("a")
			durable := func() result {
				req := call(a, "1", "/")
				req.Durable = true
				return g.do(0, req)
			}
			if crashes {
				g.wantError(durable(), actor.Interrupted)
				g.wantInPart(a, 1, durable())
				return
			}
			g.want(durable(), "saved")
			g.want(g.do(0, pause(a)), "")
			g.want(durable(), "saved", "Torpor-Replayed", "true")
		})
	}
}
