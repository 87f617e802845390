package router

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
)

// littleRAM leaves a node the rig's RAM, with which it puts an idle guest to sleep at once.
func littleRAM(*node.Config) {}

// The probation has its real length here, so a slow machine may let the guest outlive it. And with little RAM, a save may come before
// an exit. So each life is judged by what the record said during it.
func TestNoExitUndoesAnAnswerOnProbationOrInSilence(t *testing.T) {
	for name, ram := range map[string]func(*node.Config){"much RAM": roomToStayAwake, "little RAM": littleRAM} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var latest atomic.Pointer[nodetest.Instance]
			g := newRig(t, 1, 1, ram, func(cfg *node.Config) {
				cfg.Runtime = altered{cfg.Runtime, func(guest node.Instance) (node.Instance, error) {
					latest.Store(guest.(*nodetest.Instance))
					return doomed{guest}, nil
				}}
			})
			a := g.create("a")
			var kept []string
			probations := 0
			for life := range 7 {
				before, woken := g.record(a), time.Now()
				seen := append(slices.Clone(kept), fmt.Sprint(life))
				g.want(g.do(0, call(a, fmt.Sprint(life), "/")), strings.Join(seen, " "))
				time.Sleep(time.Until(woken.Add(ownership.ObservationPeriod * 3 / 2))) // Each life outlasts its observation.
				latest.Load().Close()
				g.await(func() bool { return !g.record(a).Held() })
				after := g.record(a)
				if after.Rollbacks == before.Rollbacks {
					kept = seen
				}
				lived := time.Since(woken)
				if lived >= before.Exits.Probation {
					continue
				}
				probations++
				if after.Rollbacks != before.Rollbacks {
					t.Errorf("the exit of life %d undid an answer that was given on probation", life)
				}
				if !ownership.OnProbation(after) {
					t.Errorf("a life of %v ended a probation of %v", lived, before.Exits.Probation)
				}
			}
			g.want(g.do(0, call(a, "last", "/")), strings.Join(append(kept, "last"), " "))
			t.Logf("%d lives began on probation, and %d were rolled back", probations, g.record(a).Rollbacks)
		})
	}
}

func TestAGuestOfAnOldBuildLosesNothingOnANodeWithLittleRAM(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1, littleRAM, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(in node.Instance) (node.Instance, error) { return uncounted{in}, nil }}
	})
	a := g.create("a")
	g.want(g.do(0, call(a, "1", "/")), "1", peer.HeaderEpoch, "1", peer.HeaderCheckpoint, "1")
	g.want(g.do(0, pause(a)), "")
	if rec := g.record(a); rec.Unsaved || rec.Held() {
		t.Errorf("after a pause the record is %+v", rec)
	}
	g.want(g.do(0, call(a, "2", "/")), "1 2", peer.HeaderRollbacks, "0")
}
