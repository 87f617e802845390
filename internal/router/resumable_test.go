package router

import (
	"context"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// sleepers starts guests that have no timers, and so may sleep under a stream. frozen gets a value at a freeze.
type sleepers struct {
	node.Runtime
	frozen chan struct{}
}

func (s sleepers) Start(ctx context.Context, rec actor.Record, t actor.Template, gate node.Gate) (node.Instance, error) {
	in, err := s.Runtime.Start(ctx, rec, t, gate)
	if err != nil {
		return nil, err
	}
	return sleeper{in.(*nodetest.Instance), s.frozen}, nil
}

type sleeper struct {
	*nodetest.Instance
	frozen chan struct{}
}

func (sleeper) CanStop() bool                     { return true }
func (sleeper) NextTimer() (time.Duration, error) { return math.MaxInt64, nil }
func (sleeper) CountSleep() error                 { return nil }
func (sleeper) Connections() int                  { return 0 }

func (s sleeper) Freeze() error {
	select {
	case s.frozen <- struct{}{}:
	default:
	}
	return s.Instance.Freeze()
}

// The router of a stream that a sleep has ended waits for the record to show a wake. A thaw before the release does not show there.
func TestAStreamIsToldOfASleepOnlyIfTheRecordWillShowItsEnd(t *testing.T) {
	t.Parallel()
	for name, resumed := range map[string]bool{"resumed during the save": true, "left asleep": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			frozen := make(chan struct{}, 1)
			g := newRig(t, 1, 1, func(cfg *node.Config) { cfg.Runtime = sleepers{cfg.Runtime, frozen} })
			g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", "text/event-stream")
				http.NewResponseController(w).Flush()
				self.Block(r.Context().Done())
			}
			id := g.create("a")
			req := call(id, "stream", "/")
			req.Resumable = true

			g.runtime.Stall.Lock()
			stream := g.start(0, req)
			<-frozen
			var resume result
			if resumed {
				resume = g.do(0, &Request{ID: id, Kind: peer.Resume, Wait: time.Minute})
			}
			g.runtime.Stall.Unlock()
			g.check(resume.err)
			g.check(g.do(0, pause(id)).err) // This releases the actor, however far off its checkpoint was.

			res := <-stream
			g.wantError(res, actor.Interrupted)
			if _, told := actor.AsleepAt(res.err); told == resumed {
				t.Errorf("the stream ended with %q", res.err)
			}
		})
	}
}
