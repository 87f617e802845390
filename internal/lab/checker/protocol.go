package checker

import (
	"slices"
	"strings"
)

// statusOf maps each error code of the API to its HTTP status.
var statusOf = map[string]int{
	"not_delivered": 503, "overloaded": 429, "unconfirmed": 504, "interrupted": 502,
	"rolled_back": 410, "already_ran": 409, "state_lost": 412, "key_reused": 422,
	"bad_request": 400, "unauthenticated": 401, "not_found": 404,
}

// checkProtocol covers what the headers and errors promise beyond the five.
func (l *actorHistory) checkProtocol() {
	for _, out := range l.outputs {
		if len(out.Flaws) > 0 {
			l.fail(ErrProtocol, "its %s at %v says: %s", out.Via, out.Seen, strings.Join(out.Flaws, "; "))
		}
	}
	for _, op := range l.ops {
		if len(op.Flaws) > 0 {
			l.fail(ErrProtocol, "%s: %s", op, strings.Join(op.Flaws, "; "))
		}
		if op.Status != 0 {
			l.checkStatus(op)
		}
		if op.Kind == Call {
			l.checkCall(op)
		}
		if op.Kind == Get && op.OK() {
			l.checkState(op)
		}
	}
	l.checkExpectations()
	l.checkExistence()
}

// checkStatus checks that an error's code and status agree, and that only the requests that were made wrong on purpose are
// rejected as such.
func (l *actorHistory) checkStatus(op *Op) {
	switch {
	case !op.OK() && statusOf[op.Code] != op.Status:
		l.fail(ErrProtocol, "%s is no error of the API: %s", op, op.Detail)
	case op.Invalid != "" && op.Code != op.Invalid:
		l.fail(ErrProtocol, "%s deserved %s", op, op.Invalid)
	case op.Invalid == "" && (op.Code == "bad_request" || op.Code == "unauthenticated") && !strings.Contains(op.Query, "node="):
		l.fail(ErrProtocol, "%s was a good request: %s", op, op.Detail)
	}
}

// checkCall checks a call's answer against what the guest saw of the call.
func (l *actorHistory) checkCall(op *Op) {
	own := l.delivered[op]
	if own != nil {
		if op.Refused() && !retryable(op) || op.Replayed {
			l.fail(ErrProtocol, "%s was itself delivered, as seq %d", op, own.Seq)
		}
		if op.Key != "" && own.Key != op.Key {
			l.fail(ErrProtocol, "the guest saw the id %q for %s", own.Key, op)
		}
		if op.Failure == Abandoned && l.notBefore(own) > op.Ended+transit+l.h.lag(op.Ended, own.Made) &&
			l.h.clocksAgree(own.seen) && l.undisturbed(op.Sent, own.Made) {
			l.fail(ErrProtocol, "%s was delivered at %v, when its client had gone", op, own.Made)
		}
	}
	if op.OK() && op.Link != "" {
		n := l.nodes[op.Link]
		if n == nil || n.Key != op.Key || n.Seq != op.Seq || n.Epoch != op.Epoch || !op.Replayed && n != own {
			l.fail(ErrProtocol, "%s carries the answer to another request: %v", op, n)
		}
	}
	if op.Replayed || op.Code == "already_ran" || op.Code == "rolled_back" || op.Code == "key_reused" {
		l.checkRepeat(op)
	}
}

// checkRepeat judges an op that the runtime took for a repeat.
func (l *actorHistory) checkRepeat(op *Op) {
	reused := op.Code == "key_reused"
	var first *linkNode
	explained := false
	for _, o := range l.byKey[op.Key] {
		if o != op && o.Sent < op.Answered && !o.Refused() && (o.Variant != op.Variant) == reused {
			explained = true
		}
		if l.delivered[o] != nil {
			first = l.delivered[o]
		}
	}
	if !explained || first != nil && (first.op.Variant != op.Variant) != reused {
		l.fail(ErrProtocol, "no earlier request with its id explains %s", op)
		return
	}
	if first == nil || reused {
		return
	}
	if op.Code == "rolled_back" {
		// Only a crash leads back to the middle of a response that has ended, and never if that was durable.
		next := l.nextView(op.Ended)
		noCrash := next != nil && next.Rollbacks == first.op.Rollbacks
		staysWhole := first.op.OK() && first.op.Failure == "" && (first.op.Durable || noCrash)
		if first.alive > op.Answered && (!op.RanInPart || staysWhole) {
			l.fail(ErrProtocol, "%s, but the effects of %s lived on", op, first)
		}
		return
	}
	listed := func(get *Op) bool { return get.Kind == Get && get.Ended < op.Sent && lists(get.InPart, first.Seq) }
	if i := slices.IndexFunc(l.views, listed); i >= 0 {
		l.fail(ErrRollback, "%s hides that %s lists %s as undone in part", op, l.views[i], first)
	}
	if first.lostBy != nil && first.lostBy.seen < op.Sent {
		l.fail(ErrRollback, "%s hides that %s was undone", op, first)
	}
	if a := first.op; a.OK() && a.Failure == "" {
		if op.Replayed && op.Failure == "" && !sameAnswer(a, op) {
			l.fail(ErrProtocol, "the replay %s differs from %s", op, a)
		}
		if !op.Replayed && l.mustReplay(first, op) {
			l.fail(ErrProtocol, "%s, but the answer of %s had to be kept", op, a)
		}
	}
}

func sameAnswer(first, replay *Op) bool {
	// A durable repeat has waited for a checkpoint, and may say so.
	return first.Status == replay.Status && first.BodySum == replay.BodySum && first.Rollbacks == replay.Rollbacks &&
		first.Node == replay.Node && (first.Checkpoint == replay.Checkpoint || first.Durable || replay.Durable)
}

// mustReplay reports whether first was small, among the last 64 requests, and untouched by any crash when repeat came.
func (l *actorHistory) mustReplay(first *linkNode, repeat *Op) bool {
	a := first.op
	if a.Work.Stream > 0 || a.BodyLen > 64<<10 || a.Ended > repeat.Sent || !l.undisturbed(a.Sent, repeat.Ended) {
		return false
	}
	i := slices.IndexFunc(l.answered, func(n *linkNode) bool { return n.op.Sent > repeat.Ended })
	return i >= 0 && l.answered[i].Seq <= first.Seq+64 && l.answered[i].op.Rollbacks == a.Rollbacks
}

// checkExpectations checks that Torpor-Expect-Rollbacks stops a request exactly when the count differs.
func (l *actorHistory) checkExpectations() {
	count := highest(l.views, answeredAt, func(op *Op) uint64 { return op.Rollbacks })
	for _, op := range l.ops {
		if op.Expect == nil {
			if op.Code == "state_lost" {
				l.fail(ErrProtocol, "%s expected nothing", op)
			}
			continue
		}
		var before uint64
		if v := count(op.Sent); v != nil {
			before = v.Rollbacks
		}
		want := *op.Expect
		if op.OK() && !op.Replayed && op.Rollbacks != want || l.delivered[op] != nil && before > want {
			l.fail(ErrProtocol, "%s went ahead, though it expected %d rollbacks", op, want)
		}
		if after := l.nextView(op.Ended); op.Code == "state_lost" && before == want && after != nil && after.Rollbacks == want {
			l.fail(ErrProtocol, "%s expected %d rollbacks, and was right", op, want)
		}
	}
}

// checkState judges the state in a GET, where the ops around it leave no doubt.
func (l *actorHistory) checkState(get *Op) {
	var last *Op
	for _, op := range l.views {
		if op.Kind != Get && op.Ended < get.Sent {
			last = op
		}
	}
	if last == nil {
		return
	}
	var want string
	if last.Kind == Pause {
		want = "asleep"
	} else if get.Ended < last.Sent+last.Work.Hold && last.Failure == "" {
		want = "running"
	}
	state := get.State
	if state == "waiting" { // Under a hold, an actor is awake whether or not it has a worker at this moment.
		state = "running"
	}
	if want != "" && state != want && get.Rollbacks == last.Rollbacks && l.undisturbed(last.Sent, get.Ended) &&
		!l.busy(last.Sent, get.Ended, func(op *Op) bool { return op != last && op.Kind != Get }) {
		l.fail(ErrProtocol, "%s says %s, but after %s it must be %s", get, get.State, last, want)
	}
}

// checkExistence checks that an actor is found from its creation to its deletion, and not afterwards.
func (l *actorHistory) checkExistence() {
	created, gone := never, never
	for _, op := range l.ops {
		if op.Kind == Create && op.OK() {
			if op == l.ops[0] && op.Status != 201 || created < op.Sent && op.Status != 200 {
				l.fail(ErrProtocol, "%s has the wrong status", op)
			}
			created = min(created, op.Answered)
		}
		if op.Kind == Delete && op.OK() {
			gone = min(gone, op.Answered)
		}
		if op.Code == "not_found" && op.Sent > created && op.Answered < l.deleted && !strings.Contains(op.Query, "node=") {
			l.fail(ErrProtocol, "%s, but the actor exists: %s", op, op.Detail)
		}
		if op.Sent > gone && op.Kind != Delete && (op.OK() || l.delivered[op] != nil) {
			l.fail(ErrProtocol, "%s was served after the actor's deletion", op)
		}
	}
}
