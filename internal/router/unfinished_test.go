package router

import (
	"net/http"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// wantInPart checks that a repeat and the record both say that a request has run in part.
func (g *rig) wantInPart(id actor.ID, seq actor.Seq, repeat result) {
	g.Helper()
	g.wantError(repeat, actor.RolledBack)
	rec, err := g.registry.Actors().WithLostPages(g.Context(), g.record(id))
	g.check(err)
	if !actor.IsInPart(repeat.err) || !actor.Among(seq, rec.InPart) {
		g.Errorf("in_part has %v, and the repeat of request %d is told: %v", rec.InPart, seq, repeat.err)
	}
}

// cutOff pauses or reboots an actor, and cuts off what it has open.
func (g *rig) cutOff(id actor.ID, kind peer.Kind) {
	cut := &Request{ID: id, Kind: kind, Wait: 2 * time.Second, Reboot: actor.Reboot{Key: 1}}
	g.await(func() bool { return g.do(0, new(*cut)).err == nil })
}

func TestARequestOnWhichItsGuestHangsUpIsNotSaidToHaveRun(t *testing.T) {
	for name, request := range map[string]func(actor.ID, string, string) *Request{"serial": call, "concurrent": concurrent} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newRig(t, 1, 1)
			g.runtime.Serve = func(*nodetest.Instance, http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }
			id := g.create("a")
			g.wantError(g.do(0, request(id, "write", "/")), actor.Interrupted)
			repeat := g.do(0, request(id, "write", "/"))
			g.want(g.do(0, pause(id)), "", peer.HeaderRollbacks, "0")
			g.wantInPart(id, 1, repeat)
			g.wantInPart(id, 1, g.do(0, request(id, "write", "/")))
		})
	}
}

// The guest may finish the request at any time, so any later crash may have it do that again.
func TestARequestThatAPauseHasCutStaysInPartThroughLaterCheckpoints(t *testing.T) {
	g, id, poll := newPollRig(t, 1)
	g.await(func() bool { return g.record(id).Seq == 1 })
	g.cutOff(id, peer.Pause)
	g.wantError(<-poll, actor.Interrupted)
	g.want(g.do(0, durably(concurrent(id, "saved", "/"))), "")
	g.wantError(g.do(0, call(id, "crash", "/crash")), actor.Interrupted)
	g.wantInPart(id, 1, g.do(0, concurrent(id, "poll", "/block")))
}

func TestAStreamHasRunInPartOnceTheMemoryInItsMiddleIsLost(t *testing.T) {
	crash := func(g *rig, id actor.ID) { g.wantError(g.do(0, call(id, "crash", "/crash")), actor.Interrupted) }
	reboot := func(g *rig, id actor.ID) { g.cutOff(id, peer.Reboot) }
	for name, c := range map[string]struct {
		pauses bool
		lose   func(*rig, actor.ID)
	}{
		"a crash": {lose: crash}, "a pause and a crash": {true, crash}, "a reboot": {lose: reboot}, "a pause and a reboot": {true, reboot},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := newRig(t, 1, 1)
			id := g.create("a")
			stream := g.start(0, call(id, "stream", "/stream"))
			g.want(g.do(0, durableCall(id, "saved", "/")), "", peer.HeaderSeq, "2")
			g.wantError(g.do(0, call(id, "stream", "/stream")), actor.AlreadyRan)
			if c.pauses {
				g.cutOff(id, peer.Pause)
				if inPart := g.record(id).InPart; len(inPart) > 0 {
					t.Errorf("nothing has been undone, and in_part has %v", inPart)
				}
			}
			c.lose(g, id)
			g.wantError(<-stream, actor.Interrupted)
			g.wantInPart(id, 1, g.do(0, call(id, "stream", "/stream")))
			g.want(g.do(0, durableCall(id, "saved", "/")), "", peer.HeaderReplayed, "true")
		})
	}
}
