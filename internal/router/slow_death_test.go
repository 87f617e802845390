package router

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
)

// starved is a guest that has work to do, and does not get to do it. Its sandbox can tell the node so.
type starved struct {
	checked
	// seemsBlocked is set if the guest waits for a timer that is overdue, and that its starved sandbox has yet to fire.
	seemsBlocked bool
	// awaitsStore is set if the guest waits for a page, while its sandbox uses a whole processor.
	awaitsStore bool
	// fed is set once the guest gets a processor.
	fed *atomic.Bool
}

var processorEpoch = time.Now()

func (starved) CanStop() bool                     { return true }
func (starved) NextTimer() (time.Duration, error) { return 0, nil }
func (starved) CountSleep() error                 { return nil }
func (starved) Connections() int                  { return 0 }
func (starved) Stalled() time.Duration            { return 0 }
func (g starved) AwaitsStore() bool               { return g.awaitsStore && !g.fed.Load() }
func (g starved) StopIfBlocked() (bool, error)    { return g.seemsBlocked, nil }

func (g starved) CPUTime() time.Duration {
	if g.awaitsStore || g.fed.Load() {
		return time.Since(processorEpoch)
	}
	return 0
}

// Each guest is kept from running for 8 s, which is longer than its doubt would last by the clock. Then it computes, and lives on.
func TestAStarvedGuestWhoseServerDiedIsNotSaved(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		starved
		hangsUp bool // hangsUp is set if the server dies in a request, and has not got as far as to close its port.
	}{
		"it gets no processor":    {},
		"its timer is overdue":    {starved: starved{seemsBlocked: true}},
		"it waits for the store":  {starved: starved{awaitsStore: true}},
		"its port is still there": {hangsUp: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var deaf, fed atomic.Bool
			g := newRig(t, 1, 1, func(cfg *node.Config) {
				cfg.Runtime = altered{cfg.Runtime, func(g node.Instance) (node.Instance, error) {
					guest := c.starved
					guest.checked = checked{deafened{g, &deaf}}
					guest.fed = &fed
					return guest, nil
				}}
			})
			defer fed.Store(true)
			a := g.create("a")
			if c.hangsUp {
				g.runtime.Serve = func(*nodetest.Instance, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
				g.wantError(g.do(0, call(a, "1", "/")), actor.Interrupted)
			} else {
				g.want(g.do(0, call(a, "1", "/hold")), "1")
				deaf.Store(true)
			}
			refused := pause(a)
			refused.Wait = 8 * time.Second
			res := g.do(0, refused)
			if g.record(a).Head.Epoch > 0 {
				t.Fatal("the guest was saved after its server had died, and before it could exit")
			}
			g.wantError(res, actor.NotDelivered)
			fed.Store(true)
			g.want(g.do(0, pause(a)), "")
		})
	}
}
