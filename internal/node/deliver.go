package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/policy/lifecycle"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/policy/schedule"
)

const (
	// A guest that is booting, or restarting its server, is dialled this often.
	redialEvery = 5 * time.Millisecond
	// dialTimeout keeps a guest that never accepts from holding up its checkpoints.
	dialTimeout = time.Second
)

// stepDeliver deals with the first letter.
func (r *resident) stepDeliver(v view) bool {
	if !v.MayDeliver() {
		return false
	}
	l, inc := v.head, r.inc
	r.tell(schedule.State{Wants: true})
	ctx, cancel := inc.within(l.ctx)
	defer cancel()
	ctx, cancel = context.WithDeadline(ctx, l.deadline.Add(lifecycle.WakeGrace))
	defer cancel()

	if l.Kind == peer.Resume {
		return r.resume(ctx, l)
	}
	port := cmp.Or(l.Port, inc.spec.Port)
	entry := entryOf(l.Attempt, port != inc.spec.Port)
	old, repeat, err := r.guest.Ledger().Lookup(ctx, entry.Key)
	if errors.Is(err, actor.ErrDamaged) {
		r.withdraw(l, peer.Failed, fmt.Sprintf("the actor's ledger of request ids could not be read: %v", err))
		return true
	} else if err != nil {
		return r.notYet("the store could not be reached")
	}
	refusal := l.CheckRollbacks(inc.rec.Rollbacks)
	if repeat || refusal != nil {
		if ok, _ := r.take(l); ok && repeat {
			l.next <- r.newExchange(l).repeat(old, entry)
		} else if ok {
			l.next <- r.newExchange(l).refuse(refusal)
		}
		return true
	}

	// Connect first, so that no id is spent on a guest that cannot be reached.
	conn, err := r.dial(ctx, port)
	if errors.Is(err, syscall.ECONNREFUSED) && port != inc.spec.Port {
		conn, err = r.dialOnceBooted(ctx, port)
	}
	if actor.CodeOf(err) == actor.PortClosed {
		if ok, _ := r.take(l); ok {
			l.next <- r.newExchange(l).refuse(err)
		}
	} else if err == nil && !r.deliver(l, entry, conn) {
		conn.Close()
	}
	return true
}

// dialOnceBooted tells a closed port from one whose guest is still booting. To hold a request
// for a port that may never open would hold up all those behind it, such as the one that opens it.
func (r *resident) dialOnceBooted(ctx context.Context, port int) (net.Conn, error) {
	conn, err := r.dial(ctx, r.inc.spec.Port)
	if err != nil {
		return nil, err
	}
	conn.Close()
	if conn, err = r.dial(ctx, port); errors.Is(err, syscall.ECONNREFUSED) {
		r.inc.dialAt = time.Time{}
		r.inc.obstacle = ""
		return nil, actor.Errorf(actor.PortClosed, "nothing in the actor listens on port %d: start its server, and send the request again", port)
	}
	return conn, err
}

func (r *resident) deliver(l *letter, entry actor.Entry, conn net.Conn) bool {
	inc := r.inc
	ok, late := r.take(l)
	if !ok {
		return false
	}
	if late {
		l.finish(actor.Errorf(actor.NotDelivered, "a later request from the same router had been delivered"))
		return false
	}
	entry.Seq = inc.rec.Seq + 1
	entry.Epoch = inc.epoch
	began := time.Now()
	if !r.apply(ownership.Deliver(inc.rec, entry)) {
		// The id may have been spent before the fence moved. Another attempt will find out.
		l.finish(errors.New("the incarnation ended during a delivery"))
		return false
	}
	r.guest.Ledger().Add(entry)
	r.resumed = false
	r.movable = l.WorkerWait > 0
	if inc.dueAt.IsZero() {
		inc.dueAt = began.Add(r.n.cfg.CheckpointEvery)
	}
	if l.Durable && l.span != nil {
		inc.durable = l.span
	}
	x := r.exchangeAt(l, began)
	x.entry = entry
	l.span.Past("deliver", began, time.Now())
	x.woke.lease += time.Since(began)
	r.n.mu.Lock()
	x.working = true
	inc.unbegun = true
	inc.working++
	r.n.mu.Unlock()
	l.next <- func() error { return x.call(conn) }
	return true
}

// resume answers once the actor could take a request.
func (r *resident) resume(ctx context.Context, l *letter) bool {
	if r.woke.unused && r.woke.booted {
		conn, err := r.dial(ctx, cmp.Or(l.Port, r.inc.spec.Port))
		if err != nil {
			return true
		}
		conn.Close()
	}
	if ok, _ := r.take(l); !ok {
		return true
	}
	if !r.takeHold(l.Hold) {
		l.finish(&peer.TurnedBack{Reason: peer.Stale, Detail: "the actor had moved"})
		return true
	}
	r.resumed = true
	x := r.newExchange(l)
	l.next <- x.undelivered(func(context.Context) (peer.Event, error) {
		if err := l.CheckRollbacks(x.rec.Rollbacks); err != nil {
			return peer.Event{}, err
		}
		e := peer.Resumed(x.rec, r.n.cfg.Registry.CatalogMark())
		x.describeWake(e.Header, time.Now(), 0)
		return e, nil
	})
	return true
}

// dial has the first letter tried again if it fails.
func (r *resident) dial(ctx context.Context, port int) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := r.guest.Dial(ctx, port)
	if err != nil {
		r.notYet(fmt.Sprintf("the guest was not listening on port %d", port))
		return nil, err
	}
	if w := &r.woke; w.unused && w.booted { // a boot lasts until the port accepts
		now := time.Now()
		w.restore += now.Sub(w.at)
		w.at = now
	}
	r.inc.obstacle = ""
	return conn, nil
}

// notYet leaves the first letter where it is, for another try.
func (r *resident) notYet(why string) bool {
	r.inc.dialAt = time.Now().Add(redialEvery)
	r.inc.obstacle = why
	return true
}

// entryOf identifies a request. The print leaves out the headers, which a retry may change.
func entryOf(a *peer.Attempt, otherPort bool) actor.Entry {
	key := sha256.Sum256([]byte(a.Key))
	h := sha256.New()
	if otherPort { // no method has a colon
		fmt.Fprintf(h, ":%d ", a.Port)
	}
	fmt.Fprintf(h, "%s %s\n", a.Method, a.Target)
	h.Write(a.Body)
	return actor.Entry{Key: [16]byte(key[:16]), Print: binary.LittleEndian.Uint64(h.Sum(nil)), Origin: a.Router + a.Counter}
}
