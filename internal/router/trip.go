package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/mailbox"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/placement"
	"github.com/torpor-dev/torpor/internal/telemetry/tracing"
)

const (
	minWait, lateness = placement.MinWait, placement.Lateness
	// silence is how long a pause that is being saved may show no progress.
	silence = 900 * time.Millisecond
	// lastWord is how long a node has to end an attempt whose answer is whole. The
	// client may already have sent its next request on the same connection.
	lastWord = 50 * time.Millisecond
	// maxTraced is how many of a request's attempts get spans.
	maxTraced = 16
)

var (
	errSilent  = errors.New("it did not answer")
	errGone    = errors.New("its lease ran out")
	errResting = errors.New("it keeps crashing")
)

// Request is a client's call, pause, resume, fork, reboot or change of limits.
type Request struct {
	ID   actor.ID
	UID  actor.UID // if set, no other actor of that id gets it
	Kind peer.Kind
	peer.Request
	Upstream io.Reader

	Arrived      time.Time
	Wait         time.Duration
	ArrivalOrder ArrivalOrder // may be nil

	Node string     // where a resume wakes the actor; empty for anywhere
	Drop *peer.Drop // what a pause has every node forget
}

// ArrivalOrder keeps a request from being numbered before those that arrived earlier. *door.Conn is one.
type ArrivalOrder interface {
	Await(context.Context) error
	Pass()
}

// trip is a request, through all its attempts.
type trip struct {
	*Request
	r        *Router
	emit     func(peer.Event) error
	deadline time.Time
	nudged   chan struct{}
	span     *tracing.Span
	attempts int64

	// Set by Router.enter.
	lane  *lane
	place *mailbox.Place[route]

	search    placement.Search
	uid       actor.UID             // of the actor that an attempt has gone to
	home      string                // the node that has that actor, or last had it
	uncertain bool                  // an attempt's fate is unknown
	unborn    bool                  // a fork has found something to make
	lackBuild map[actor.Holder]bool // the nodes that lack the actor's sandbox build
	metDamage bool                  // a wake has failed on damaged data
	delivered bool
	saving    bool // a node has taken up a pause, a fork or a reboot
	answering bool
	unsent    int64  // bytes of the answer's body; negative if its header does not say
	extended  bool   // the deadline has been put off for a move
	obstacle  string // what last held it up
	failure   string // the same, if that was more than a wait
}

// Do takes a request to its end. emit gets the answer: one event of stage Begun,
// and any number that are Flowing. An error before the first is an *actor.Error,
// or ctx's. One after it means that the answer was broken off.
func (r *Router) Do(ctx context.Context, req *Request, emit func(peer.Event) error) error {
	return r.newTrip(req, emit).do(ctx)
}

func (r *Router) newTrip(req *Request, emit func(peer.Event) error) *trip {
	return &trip{Request: req, r: r, emit: emit, deadline: req.Arrived.Add(max(req.Wait, minWait)), nudged: make(chan struct{}, 1)}
}

func (t *trip) do(ctx context.Context) error {
	t.span = tracing.Begin(tracing.ParentOf(ctx), "router")
	if t.span == nil {
		return t.travel(ctx)
	}
	t.span.Set("actor", string(t.ID))
	t.span.Set("kind", t.Kind.String())
	err := t.travel(ctx)
	t.span.SetNumber("attempts", t.attempts)
	t.span.End(err)
	return err
}

func (t *trip) travel(ctx context.Context) error {
	if err := t.enter(ctx); err != nil {
		return err
	}
	defer t.r.exit(t)
	err := t.run(ctx)
	if code := actor.CodeOf(err); t.uncertain && (code == actor.NotDelivered || code == actor.Overloaded) {
		return actor.Errorf(actor.Unconfirmed, "it is not known whether the request was delivered (%v): send it again with the same id to find out", err)
	}
	return err
}

// enter numbers the request. One whose time runs out at the door is never sent, so it overtakes nothing.
func (t *trip) enter(ctx context.Context) error {
	if t.ArrivalOrder != nil {
		waiting, cancel := context.WithDeadline(ctx, t.deadline)
		defer cancel()
		defer t.ArrivalOrder.Pass()
		if t.ArrivalOrder.Await(waiting) != nil {
			t.obstacle = "the router was too busy"
			return cmp.Or(ctx.Err(), t.refusal())
		}
	}
	return t.r.enter(t)
}

func (t *trip) run(ctx context.Context) error {
	waiting, cancel := context.WithDeadline(ctx, t.deadline)
	defer cancel()
	for waiting.Err() == nil {
		kind, rt, err := t.plan(waiting, t.search.MayFollow())
		if actor.CodeOf(err) != "" {
			return err
		} else if err != nil {
			_ = sleep(waiting, pollEvery)
			continue
		}
		if t.UID != (actor.UID{}) && rt.rec.UID != t.UID {
			t.r.doubtRecord(t.lane)
			return actor.Errorf(actor.NotFound, "actor %q has been deleted", t.ID)
		}
		if t.uncertain && rt.rec.UID != t.uid {
			// Not "not found": the router's record may have been older than the request.
			return actor.Errorf(actor.Unconfirmed, "the request may have gone to an earlier actor of this id, which has been deleted")
		}
		t.uid, t.home = rt.rec.UID, cmp.Or(rt.rec.Holder.Node, rt.rec.LastNode)
		if kind == peer.Pause && !rt.rec.Held() {
			return t.answerAsleep(ctx, rt.rec)
		}

		if kind == peer.Fork {
			if ended, err := t.prepareFork(waiting, rt.rec); ended {
				return err
			} else if err != nil {
				continue
			}
		}

		if kind == peer.Limit && !rt.rec.Held() {
			if ended, err := t.limitAsleep(ctx, waiting, rt.rec); ended {
				return err
			}
			continue
		}
		if kind == peer.Reboot {
			if ended, err := t.prepareReboot(ctx, rt.rec); ended {
				return err
			}
		}

		err = t.attempt(ctx, kind, rt)
		t.r.setQueued(t, nil)
		if err == nil && kind != t.Kind { // the actor is asleep, and can be moved
			if waiting.Err() != nil && !t.extended { // streams or a large save have used up the wait
				t.deadline = time.Now().Add(max(t.Wait, minWait))
				t.extended = true
				return t.run(ctx)
			}
			continue
		}
		var back *peer.TurnedBack
		var wait time.Duration
		only := rt.rec.Held() || rt.patience == 0
		switch {
		case t.whole():
			return nil
		case ctx.Err() != nil && actor.CodeOf(err) == "": // whatever else went wrong followed from that
			return ctx.Err()
		case err == nil || t.answering || ctx.Err() != nil:
			return err
		case actor.CodeOf(err) == actor.NotDelivered:
			t.obstacle = err.Error()
			return t.refusal()
		case actor.CodeOf(err) != "":
			return err
		case t.delivered:
			return t.inquire(ctx, rt.rec, err)
		case isVersionError(err):
			wait = t.noteOtherVersion(rt, err, only)
		case !errors.As(err, &back):
			t.uncertain = t.uncertain || t.Kind != peer.Pause && t.Kind != peer.Resume && !errors.Is(err, peer.ErrUnsent)
			t.obstacle = fmt.Sprintf("%s could not be reached: %v", rt.to.Node.Node, err)
			if t.Kind == peer.Reboot && t.saving {
				t.obstacle = "the reboot has begun, and its save has not ended: " + err.Error()
			}
			t.r.members.doubt(rt.to)
			wait = t.search.Unreachable(only)
		case back.Reason == peer.Stale:
			wait = t.search.Stale()
		case back.Reason == peer.Swamped:
			var giveUp bool
			if wait, giveUp = t.search.Swamped(len(t.r.members.all())); giveUp {
				return actor.Errorf(actor.Overloaded, "%s: try again later, or add nodes", back.Detail)
			}
			t.obstacle = back.Detail
		case back.Reason == peer.Busy:
			t.obstacle, wait = back.Detail, t.search.Busy(only)
			t.r.noteObstacle(t.lane, back.Detail)
		case back.Reason == peer.Retired:
			return actor.NeedsReboot(t.ID, back.Detail)
		case back.Reason == peer.Damaged:
			if t.metDamage { // the first may have been in that node's own unsaved pages
				return actor.NeedsReboot(t.ID, back.Detail)
			}
			t.metDamage = true
			t.failure, wait = back.Detail+". "+actor.RebootAdvice(t.ID), t.search.Failed()
		case back.Reason == peer.NoBuild:
			news, nobodyHasIt := t.noteLackOfBuild(rt)
			if nobodyHasIt {
				return actor.NeedsReboot(t.ID, back.Detail)
			}
			t.failure = back.Detail + ". " + actor.RebootAdvice(t.ID)
			if !news {
				wait = t.search.Failed()
			}
		default:
			t.failure, wait = back.Detail, t.search.Failed()
		}
		t.r.doubtRecord(t.lane)
		_ = sleep(waiting, wait)
	}
	return cmp.Or(ctx.Err(), t.refusal())
}

func (t *trip) refusal() error {
	return actor.Errorf(actor.NotDelivered, "held for %v and not delivered: %s", t.Wait, cmp.Or(t.failure, t.obstacle, "the actor kept moving"))
}

// plan waits for the request's turn, and decides on its next attempt.
func (t *trip) plan(ctx context.Context, mayFollow bool) (peer.Kind, *route, error) {
	r := t.r
	var follow *route
	var err error
	if t.Kind != peer.Reboot && t.Kind != peer.Limit { // earlier requests may be stuck for want of these
		follow, err = r.awaitTurn(ctx, t, mayFollow && t.Kind == peer.Call)
	}
	if err != nil {
		t.obstacle = cmp.Or(t.obstacle, r.whyQueued(t.lane))
		return 0, nil, err
	}
	if follow != nil {
		return t.Kind, follow, nil
	}
	rec, ok := r.remembered(t.lane)
	if !ok || t.Kind != peer.Call || !r.Alive(rec.Holder) {
		if rec, err = r.Lookup(ctx, t.ID); err != nil {
			t.obstacle = cmp.Or(t.obstacle, "the registry could not be reached")
			return 0, nil, err
		}
		rec = r.remember(t.lane, rec)
	}

	if rest := ownership.CrashBackoff(rec, time.Now()); rest > 0 && (t.Kind == peer.Call || t.Kind == peer.Resume) {
		if rec.Exits.Unrestorable {
			return 0, nil, actor.NeedsReboot(t.ID, fmt.Sprintf("checkpoint %d does not wake: %s", rec.Head.Epoch, rec.Exits.Cause))
		}
		t.failure = fmt.Sprintf("the actor crashes at each wake from checkpoint %d (%s), so it is woken less and less often. %s",
			rec.Head.Epoch, rec.Exits.Cause, crashAdvice(rec))
		_ = sleep(ctx, min(rest, time.Second)) // it may be deleted meanwhile
		return 0, nil, errResting
	}

	kind, rt := t.Kind, &route{rec: rec}
	holder := rec.Holder
	switch nodes := r.members.trusted(); {
	case t.Node != "":
		pinned, err := r.nodeNamed(t.Node)
		if err != nil {
			return 0, nil, err
		}
		if pinned.Draining {
			return 0, nil, actor.Errorf(actor.NotDelivered, "%s is draining, and takes no actors: choose another node", t.Node)
		}
		if !rec.Held() {
			holder = pinned.Holder
		} else if holder != pinned.Holder {
			kind = peer.Pause
		}
	case rec.Held():
		r.pay(t, len(nodes))
		if to := r.members.live(holder); to != nil {
			rt.patience = t.search.Held(to.Node, len(nodes))
		}
	case kind == peer.Pause, kind == peer.Fork, kind == peer.Limit:
		return kind, rt, nil
	case len(nodes) > 0:
		r.pay(t, len(nodes))
		c := t.search.Next(rec, t.mayHaveBuild(nodes), r.cfg.Machines(rec.Home()))
		holder = c.Node.Holder
		rt.patience = c.WorkerWait
		rt.ifWarm = c.IfWarm
	}
	rt.to = r.members.live(holder)
	if rt.to == nil {
		t.obstacle = "no node could take the actor"
		return 0, nil, errGone
	}
	return kind, rt, nil
}

// answerAsleep answers a pause from the record of an actor that no node holds.
func (t *trip) answerAsleep(ctx context.Context, rec actor.Record) error {
	if err := t.CheckRollbacks(rec.Rollbacks); err != nil {
		return err
	}
	return t.answer(ctx, peer.Checkpointed(rec))
}

func (t *trip) answer(ctx context.Context, e peer.Event) error {
	if t.Drop != nil && !t.answering {
		t.Drop.UID = t.uid
		t.r.dropEverywhere(ctx, *t.Drop, t.home, t.deadline)
	}
	t.r.stepAside(t)
	if err := t.awaitCommit(ctx, e.CommitRevision); err != nil {
		return err
	}
	if !t.answering {
		t.answering = true
		t.unsent = -1
	}
	if err := t.emit(e); err != nil {
		return err
	}
	if e.Stage == peer.Begun {
		t.unsent = t.lengthOf(e)
	}
	t.unsent -= int64(len(e.Body))
	return nil
}

// awaitCommit returns once the store's catalog has the commit that was made at revision. Zero stands for no commit.
// Only then is the checkpoint found again if the registry is lost, so only then may the client hear of it.
func (t *trip) awaitCommit(ctx context.Context, revision int64) error {
	if revision <= t.r.cfg.Registry.CatalogMark() {
		return nil
	}
	patience := time.Until(t.deadline) + lateness
	if t.attempts > 0 { // This is the last step of a save, which may have outlasted the request's wait.
		patience = max(patience, silence)
	}
	waiting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	err := t.r.cfg.Registry.AwaitCatalog(waiting, revision, false)
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	return actor.Errorf(actor.Unconfirmed, "the actor was saved, but the store has not yet recorded that (%v): it is safe to make the same call again", err)
}

// whole reports whether the client has all of its answer.
func (t *trip) whole() bool { return t.answering && t.unsent == 0 }

// lengthOf returns the length of the body of an answer that begins with e, or -1.
func (t *trip) lengthOf(e peer.Event) int64 {
	if t.Kind != peer.Call {
		return int64(len(e.Body))
	}
	switch n, err := strconv.ParseInt(e.Header.Get("Content-Length"), 10, 64); {
	case e.Status == http.StatusSwitchingProtocols:
	case t.Method == http.MethodHead, e.Status == http.StatusNoContent, e.Status == http.StatusNotModified:
		return 0
	case err == nil:
		return n
	}
	return -1
}

// attempt runs the node's side in another goroutine, so that the router can give up on it at any moment.
func (t *trip) attempt(ctx context.Context, kind peer.Kind, rt *route) error {
	r := t.r
	a := &peer.Attempt{Kind: kind, Record: rt.rec, Router: r.cfg.Self.Boot, Counter: t.place.Counter, After: rt.after,
		Age: time.Since(t.Arrived), Wait: time.Until(t.deadline), WorkerWait: rt.patience, IfWarm: rt.ifWarm, Request: t.Request.Request}
	t.attempts++
	if t.attempts <= maxTraced {
		a.Trace = t.span.Parent()
	}
	live, cancel := context.WithCancel(ctx)
	defer cancel()
	var upstream *io.PipeWriter
	if t.Upstream != nil { // a pipe for each attempt, so that only the one that is answered gets the client's bytes
		a.Upstream, upstream = io.Pipe()
		defer upstream.Close()
	}
	events := make(chan peer.Event)
	done := make(chan error, 1)
	go func() {
		done <- r.cfg.Reach(rt.to.Node).Serve(live, a, func(e peer.Event) error {
			select {
			case events <- e:
				return nil
			case <-live.Done():
				return live.Err()
			}
		})
	}()

	giveUp := time.NewTimer(time.Until(t.deadline) + lateness)
	defer giveUp.Stop()
	sent := time.Now()
	timed := !rt.rec.Held() && rt.patience > 0 && rt.after == 0
	if timed {
		const bytesPerMicrosecond = 10
		ack := max(r.acks.Timeout(), r.cfg.Lease/16) // a long lease says that silence is common here
		giveUp.Reset(min(ack+time.Duration(len(t.Body)/bytesPerMicrosecond)*time.Microsecond, time.Until(t.deadline)+lateness))
	}
	for gone := rt.to.gone; ; {
		if gone == nil {
			giveUp.Reset(max(silence, r.cfg.Lease))
		}
		var e peer.Event
		select {
		case e = <-events:
		case err := <-done:
			return err
		case <-giveUp.C:
			if timed {
				r.acks.Took(time.Since(sent))
			}
			return errSilent
		case <-gone:
			if !t.answering || !rt.to.leaving.Load() {
				return errGone
			}
			gone = nil // it has left in order, and the rest of its answer may still be in our buffers
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		if timed {
			r.acks.Took(time.Since(sent))
			timed = false
		}
		switch {
		case e.Stage == peer.Queued:
			giveUp.Reset(time.Until(t.deadline) + lateness)
			if kind == peer.Call {
				r.setQueued(t, rt)
			}
		case e.Stage == peer.Delivered && kind != peer.Call:
			t.saving = true
			giveUp.Reset(max(time.Until(t.deadline)+lateness, silence))
		case e.Stage == peer.Delivered:
			giveUp.Stop()
			t.delivered = true
			r.stepAside(t)
			r.noteObstacle(t.lane, "")
			r.earn()
			t.noteWake(rt)
		case kind != t.Kind: // the pause before a move
		case t.delivered && r.undone(t.lane, rt.rec):
			// It was confirmed in time and then held up. The client is better off without it.
			return actor.Errorf(actor.Interrupted, "the actor crashed after the request was delivered")
		default:
			giveUp.Stop()
			if e.Stage == peer.Begun && kind == peer.Resume {
				t.noteWake(rt)
			}
			if err := t.answer(ctx, e); err != nil {
				return err
			}
			if t.whole() {
				giveUp.Reset(lastWord)
			}
			if e.Stage == peer.Begun && upstream != nil {
				go func() {
					_, _ = io.Copy(upstream, t.Upstream) // however it ends, the client has gone
					upstream.Close()
				}()
			}
		}
	}
}

// noteWake has the node that last ran the actor let go of its frozen copy, which is now of no use.
func (t *trip) noteWake(rt *route) {
	if last := rt.rec.LastNode; !rt.rec.Held() && rt.after == 0 && last != "" && last != rt.to.Node.Node {
		go t.r.drop(context.Background(), peer.Drop{UID: rt.rec.UID}, last)
	}
}

// inquire finds out what became of a delivered request whose node has fallen silent.
func (t *trip) inquire(ctx context.Context, sent actor.Record, cause error) error {
	asking, cancel := context.WithTimeout(ctx, t.r.cfg.Lease+2*time.Second)
	defer cancel()
	fence := (&peer.Attempt{Record: sent}).Fence()
	for {
		rec, err := t.r.Lookup(asking, t.ID)
		if err == nil {
			t.r.remember(t.lane, rec)
		}
		if actor.CodeOf(err) == actor.NotFound || err == nil && (rec.UID != sent.UID || rec.Rollbacks > sent.Rollbacks) {
			return actor.Errorf(actor.Interrupted, "the request was delivered, but its node was lost before the answer got out: %v", cause)
		}
		if err == nil && rec.Fence > fence || sleep(asking, pollEvery) != nil {
			return actor.Errorf(actor.Unconfirmed, "the request was delivered, but its answer was lost (%v): send it again with the same id", cause)
		}
	}
}
