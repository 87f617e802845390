package replica

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// How long a call has been waiting says little, because a busy disk is slow too. So a server that owes
// us an answer, and has given none of any kind for pingAfter, gets a ping. Only if that goes
// unanswered as well is it silent, and gone round until it answers again.
const (
	pingAfter   = 75 * time.Millisecond
	silentAfter = 300 * time.Millisecond
	// giveUpAfter is how long we wait for a silent server when no other will do.
	giveUpAfter = 3 * time.Second
	// callTimeout ends a call to a server that answers pings, but whose disk does not.
	callTimeout = time.Minute

	tick = 25 * time.Millisecond
)

var errSilent = errors.New("the server does not answer")

// link is a client of one server, and what we have learnt of that server's health.
type link struct {
	*seaweed.Client
	log  *slog.Logger
	life context.Context
	end  context.CancelFunc
	room *room

	mu      sync.Mutex
	calls   int           // in progress
	quiet   time.Duration // how long it has owed us an answer, and given none
	broken  bool          // the last call or ping could not reach it
	owed    bool          // a call was given up, and nothing has been heard since
	watched bool          // a watch goroutine is running
	lagged  time.Time     // when it last took far longer over a put than its peers
	latency time.Duration // of reads; a moving average
}

func newLink(client *seaweed.Client, log *slog.Logger) *link {
	l := &link{Client: client, log: log}
	l.life, l.end = context.WithCancel(context.Background())
	l.room = &room{status: client.Status, life: l.life, log: log, measuring: make(chan struct{}, 1)}
	return l
}

func (l *link) close() {
	l.end()
	l.Client.Close()
}

// Silent reports whether the server has stopped answering us.
func (l *link) Silent() bool { return l.silentFor(silentAfter) }

// shunned reports whether puts should go to other servers first.
func (l *link) shunned() bool {
	const lagRemembered = 30 * time.Second
	l.mu.Lock()
	lagged := l.lagged
	l.mu.Unlock()
	return time.Since(lagged) < lagRemembered || l.Silent()
}

func (l *link) noteLag() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lagged = time.Now()
}

// silentFor is also true, at once, of a server that refuses connections.
func (l *link) silentFor(d time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.quiet >= d || l.broken && d <= silentAfter
}

// busy returns how many of our calls the server has in hand.
func (l *link) busy() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.calls
}

// call runs fn, and keeps a watch on the server meanwhile.
func (l *link) call(ctx context.Context, fn func(context.Context) error) error {
	l.mu.Lock()
	l.calls++
	if !l.watched {
		l.watched = true
		go l.watch()
	}
	l.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := fn(ctx)

	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls--
	l.noteLocked(ctx, err)
	return err
}

func (l *link) noteLocked(ctx context.Context, err error) {
	switch {
	case err == nil, errors.Is(err, errFull), errors.Is(err, seaweed.ErrRefused), errors.Is(err, store.ErrNotFound), errors.Is(err, actor.ErrDamaged):
		if l.broken || l.quiet >= silentAfter {
			l.log.Info("a store server answers again")
		}
		l.quiet = 0
		l.broken = false
		l.owed = false
	case ctx.Err() != nil:
		l.owed = true
	case !l.broken:
		l.log.Warn("cannot reach a store server", "error", err)
		l.broken = true
	}
}

// watch runs while calls are in progress, or the server's health is in doubt. It counts
// ticks and does not read the clock, so that a stall of this process is not blamed on the server.
func (l *link) watch() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for l.life.Err() == nil {
		<-ticker.C
		l.mu.Lock()
		if l.calls == 0 && !l.owed && !l.broken {
			l.quiet = 0
			l.watched = false
			l.mu.Unlock()
			return
		}
		l.quiet += tick
		if l.quiet == silentAfter && !l.broken {
			l.log.Warn("a store server is silent")
		}
		// Pings overlap, in case one is stuck on a connection that has lost packets.
		if l.quiet%(10*tick) == pingAfter {
			go l.ping()
		}
		l.mu.Unlock()
	}
}

func (l *link) ping() {
	ctx, cancel := context.WithTimeout(l.life, giveUpAfter)
	defer cancel()
	err := l.Ping(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.watched && (err == nil || l.quiet >= pingAfter) { // or else it has been overtaken by an answer
		l.noteLocked(ctx, err)
	}
}

// patient is call, but gives up on a server that stays silent for d. One that already has
// been gets a moment, in case it has just come back.
func (l *link) patient(ctx context.Context, d time.Duration, fn func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var look func()
	look = func() {
		if l.silentFor(d) {
			cancel(errSilent)
		} else if ctx.Err() == nil {
			time.AfterFunc(pingAfter, look)
		}
	}
	defer time.AfterFunc(silentAfter, look).Stop()
	return l.call(ctx, fn)
}

// Do runs fn, which calls the server, and cancels it if the server stays silent.
func (l *link) Do(ctx context.Context, fn func(context.Context) error) error {
	if l.silentFor(giveUpAfter) {
		return errSilent
	}
	return l.patient(ctx, giveUpAfter, fn)
}

// hedgeAfter returns how long a read of n bytes may take before another server is asked too.
func (l *link) hedgeAfter(n int) time.Duration {
	const slowLink = 32 << 20 // bytes a second
	l.mu.Lock()
	defer l.mu.Unlock()
	return max(4*l.latency, 20*time.Millisecond) + time.Duration(n)*time.Second/slowLink
}

func (l *link) noteLatency(d time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.latency += (min(d, giveUpAfter) - l.latency) / 16
}
