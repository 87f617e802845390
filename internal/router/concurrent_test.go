package router

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/internal/node"
	"github.com/torpor-dev/torpor/internal/node/nodetest"
	"github.com/torpor-dev/torpor/internal/node/peer"
)

// concurrent is call for a port that is not the template's.
func concurrent(id actor.ID, key, path string) *Request {
	req := call(id, key, path)
	req.Port = 3000
	return req
}

func durably(req *Request) *Request {
	req.Durable = true
	return req
}

// newPollRig has an actor whose first request, "poll", is concurrent, and is open until g.proceed is closed.
func newPollRig(t *testing.T, nodes int, tweaks ...func(*node.Config)) (*rig, actor.ID, <-chan result) {
	t.Parallel()
	g := newRig(t, nodes, 2, tweaks...)
	id := g.create("a")
	g.want(g.do(0, &Request{ID: id, Kind: peer.Resume, Node: "node-0", Wait: time.Minute}), "")
	poll := g.start(0, concurrent(id, "poll", "/block"))
	g.await(func() bool { return g.routers[0].Held() == 0 })
	return g, id, poll
}

func TestConcurrentRequestsAreAllOpenAtOnceAndKeepTheirOrder(t *testing.T) {
	g, id, _ := newPollRig(t, 1)
	var answers []<-chan result
	for i := range 200 {
		answers = append(answers, g.start(0, concurrent(id, fmt.Sprint(i), "/block")))
	}
	g.want(g.do(0, call(id, "own", "/")), "", peer.HeaderSeq, "202")
	slow := g.start(0, call(id, "slow", "/block"))
	g.want(g.do(0, concurrent(id, "beside", "/")), "", peer.HeaderSeq, "204")
	close(g.proceed)
	g.want(<-slow, "")
	for i, answer := range answers {
		g.want(<-answer, "", peer.HeaderSeq, fmt.Sprint(i+2))
	}
}

func TestOneIDInABurstIsDeliveredOnce(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	id := g.create("a")
	g.start(0, call(id, "slow", "/block"))
	g.start(0, call(id, "behind", "/")) // This waits, and so the burst gathers behind it.
	var answers []<-chan result
	for _, key := range []string{"x", "y", "x", "z"} {
		answers = append(answers, g.start(0, concurrent(id, key, "/")))
	}
	close(g.proceed)
	for i, seq := range []string{"3", "4", "3", "5"} {
		g.want(<-answers[i], "", peer.HeaderSeq, seq)
	}
}

func TestARequestThatIsOpenAcrossACutIsLostUntilTheNext(t *testing.T) {
	g, id, poll := newPollRig(t, 1)
	g.want(g.do(0, durably(concurrent(id, "saved", "/"))), "", peer.HeaderEpoch, "1", peer.HeaderCheckpoint, "1")
	close(g.proceed)
	g.want(<-poll, "", peer.HeaderEpoch, "2", peer.HeaderCheckpoint, "1")
	g.want(g.do(0, concurrent(id, "poll", "/block")), "", peer.HeaderEpoch, "2", peer.HeaderReplayed, "true")

	g.wantError(g.do(0, call(id, "crash", "/crash")), actor.Interrupted)
	g.wantError(g.do(0, concurrent(id, "poll", "/block")), actor.RolledBack)
	g.want(g.do(0, concurrent(id, "saved", "/")), "", peer.HeaderReplayed, "true")
	if lost := g.record(id).Lost; !slices.Equal(lost, []actor.SeqRange{{First: 1, Last: 1}, {First: 3, Last: 3}}) {
		t.Errorf("%v are lost, want requests 1 and 3", lost)
	}
}

func TestARequestThatWasOpenAcrossACutIsSafeWithTheNext(t *testing.T) {
	g, id, poll := newPollRig(t, 1)
	g.want(g.do(0, durably(concurrent(id, "saved", "/"))), "")
	repeat := g.start(0, durably(concurrent(id, "poll", "/block")))
	g.want(g.do(0, concurrent(id, "behind the repeat", "/")), "")
	close(g.proceed)
	g.want(<-poll, "", peer.HeaderEpoch, "2")
	g.want(<-repeat, "", peer.HeaderEpoch, "2", peer.HeaderReplayed, "true")

	g.wantError(g.do(0, call(id, "crash", "/crash")), actor.Interrupted)
	g.want(g.do(0, concurrent(id, "poll", "/block")), "", peer.HeaderReplayed, "true")
	if lost := g.record(id).Lost; !slices.Equal(lost, []actor.SeqRange{{First: 4, Last: 4}}) {
		t.Errorf("%v are lost, want only the crash", lost)
	}
}

// No request is delivered in the answer's epoch, so no delivery has told the registry of it.
func TestTheEpochOfALateResponseIsNotUsedAgain(t *testing.T) {
	guests := make(chan node.Instance, 2)
	g, id, poll := newPollRig(t, 1, func(cfg *node.Config) {
		cfg.Runtime = altered{cfg.Runtime, func(guest node.Instance) (node.Instance, error) {
			guests <- guest
			return guest, nil
		}}
	})
	g.want(g.do(0, durably(concurrent(id, "saved", "/"))), "")
	close(g.proceed)
	g.want(<-poll, "", peer.HeaderEpoch, "2")
	(<-guests).Close()
	g.await(func() bool { return !g.record(id).Held() })
	g.want(g.do(0, call(id, "next", "/")), "", peer.HeaderEpoch, "3", peer.HeaderRollbacks, "1")
}

func TestADurableResponseWaitsForACutThatFollowsIt(t *testing.T) {
	g, id, _ := newPollRig(t, 1)
	late := g.start(0, durably(concurrent(id, "late", "/block")))
	g.want(g.do(0, durably(concurrent(id, "saved", "/"))), "", peer.HeaderCheckpoint, "1")
	close(g.proceed)
	g.want(<-late, "", peer.HeaderEpoch, "2", peer.HeaderCheckpoint, "2")
	if head := g.record(id).Head.Epoch; head != 2 {
		t.Errorf("the head is checkpoint %d", head)
	}
}

func TestAnOpenRequestPutsOffNoCheckpoint(t *testing.T) {
	g, id, _ := newPollRig(t, 1, func(cfg *node.Config) { cfg.CheckpointEvery = 20 * time.Millisecond })
	g.await(func() bool { return g.record(id).Head.Epoch >= 3 })
}

func TestAPauseCutsAnOpenRequestAsItWouldAStream(t *testing.T) {
	g, id, poll := newPollRig(t, 1)
	g.want(g.do(0, durably(concurrent(id, "saved", "/"))), "")
	hasty := pause(id)
	hasty.Wait = 2 * time.Second
	g.want(g.do(0, hasty), "", peer.HeaderRollbacks, "0")
	g.wantError(<-poll, actor.Interrupted)
	if open := g.record(id).Open; len(open) > 0 {
		t.Errorf("%v are still open", open)
	}
	g.wantInPart(id, 1, g.do(0, concurrent(id, "poll", "/block")))
}

func TestADrainLetsInTheRequestThatEndsALongPoll(t *testing.T) {
	g, id, poll := newPollRig(t, 2)
	g.drain(time.Hour)
	g.want(g.do(0, concurrent(id, "end", "/")), "", peer.HeaderNode, "node-0")
	close(g.proceed)
	g.want(<-poll, "")
	g.awaitDrained()
	g.want(g.do(0, concurrent(id, "poll", "/block")), "", peer.HeaderReplayed, "true", peer.HeaderRollbacks, "0")
}

func TestTheLastAnswerSetsATimerWhateverItsSeq(t *testing.T) {
	g, id := newTimerRig(t)
	first := g.start(0, concurrent(id, "1", "/block"))
	g.want(g.do(0, concurrent(id, "2", "/")), "")
	close(g.proceed)
	g.want(<-first, "")
	if timers := g.timers(id); len(timers) != 1 || timers[0].Seq != 1 {
		t.Errorf("the timers are %+v", timers)
	}
}

func TestInputKeepsItsOrderAndAPauseWaitsForIt(t *testing.T) {
	t.Parallel()
	g := newRig(t, 1, 1)
	g.runtime.Serve = func(self *nodetest.Instance, w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(peer.HeaderKey) == "first" {
			<-g.proceed
		}
		g.guest(self, w, r)
	}
	id := g.create("a")
	toAgent := func(key, path string) *Request {
		req := call(id, key, path)
		req.Port = protocol.Port
		return req
	}
	first := g.start(0, toAgent("first", "/process.Process/SendInput"))
	second := g.start(0, toAgent("second", protocol.ResendInput))
	g.want(g.do(0, toAgent("other", "/files")), "other")
	hasty := pause(id)
	hasty.Wait = time.Second
	g.wantError(g.do(0, hasty), actor.NotDelivered)
	close(g.proceed)
	g.want(<-first, "other first")
	g.want(<-second, "other first second")
}
