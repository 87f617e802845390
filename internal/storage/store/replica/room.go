package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A server does not guard its reserve, so its clients do. They do not know of each other, and several servers
// may share a disk. So a client spends only a small share of the room that it last measured, and then measures
// again. On a disk that is nearly full, that means before each put, and one put at a time.
const (
	// roomShare allows for four nodes and four servers on one disk, as under `torpor up`. Larger clusters have larger reserves.
	roomShare = 16
	// remeasureAfter is how old a measurement may be before a put starts another, without waiting for it.
	remeasureAfter = 10 * time.Second
	// fullFor is how long a server that had no room is refused puts without being asked again.
	fullFor = 500 * time.Millisecond
)

var errFull = errors.New("its disk is full")

// isFull reports whether a put failed for want of space. A server sends only the text of its error.
func isFull(err error) bool {
	return errors.Is(err, errFull) || errors.Is(err, seaweed.ErrRefused) && strings.Contains(err.Error(), syscall.ENOSPC.Error())
}

// A busy store can be full for a moment, because the packs that saves have dropped take a second or two to be collected
// and vacuumed. A save that failed then would only add its own packs to that garbage. So a put waits for room.
//
// One that may borrow waits for a while too. Otherwise such puts would keep the room below zero, and no other would get any.
const (
	waitBeforeLoan  = time.Second
	maxWaitForRoom  = 5 * time.Second
	askForRoomEvery = 100 * time.Millisecond
)

// retryWhileFull calls put, and calls it again for up to maxWaitForRoom while the store is full. Once the store has taken
// no pack for that long, puts fail at once, so that many saves do not queue up behind each other's waits.
func (s *Store) retryWhileFull(ctx context.Context, put func(context.Context) error) error {
	began := time.Now()
	for {
		fullSince := s.fullSince.Load()
		lastTry := time.Since(began) > maxWaitForRoom || fullSince != nil && time.Since(*fullSince) > maxWaitForRoom
		err := put(store.Borrowing(ctx, store.MayBorrow(ctx) && (lastTry || time.Since(began) > waitBeforeLoan)))
		if err == nil {
			s.fullSince.Store(nil)
		}
		if refusal, ok := errors.AsType[*actor.StoreError](err); !ok || refusal.Cause != actor.StoreFull {
			return err
		}
		s.fullSince.CompareAndSwap(nil, new(time.Now()))
		if lastTry || wait.Sleep(ctx, askForRoomEvery) != nil {
			return err
		}
	}
}

// NearlyFull implements store.Bounded. The answer is that of the last of the three roomiest servers that may hold one pack.
func (s *Store) NearlyFull() (room int64, nearlyFull bool) {
	const plenty = math.MaxInt64
	all := s.Servers()
	takers := slices.DeleteFunc(slices.Clone(all), func(s *Server) bool { return s.Retiring || s.Silent() })
	rooms := make(map[*Server]int64, len(takers))
	for _, server := range takers {
		rooms[server] = plenty
		if left, nearlyFull := server.room.left(); nearlyFull {
			rooms[server] = left
		}
	}
	slices.SortFunc(takers, func(a, b *Server) int { return cmp.Compare(rooms[b], rooms[a]) })
	var holders Servers
	for _, server := range takers {
		if len(holders) < Copies && !all.isTooNear(server, holders) {
			holders = append(holders, server)
			room = rooms[server]
		}
	}
	if len(holders) < Copies || room == plenty {
		return 0, false
	}
	return room, true
}

// room is what this client knows of the space on one server.
type room struct {
	status func(context.Context) (seaweed.Status, error)
	life   context.Context // life is the context of the measurements that no put waits for.
	log    *slog.Logger
	// measuring holds a token while a measurement is in progress. It is a channel so that a wait for it can be cancelled.
	measuring chan struct{}

	// mu guards the fields below.
	mu         sync.Mutex
	bytes      int64 // bytes is how much room the server had at measuredAt.
	loan       int64 // loan is how much more it had for puts that may borrow.
	nearlyFull bool  // nearlyFull says whether it was nearly full at that time.
	measuredAt time.Time
	inFlight   int64 // inFlight is the bytes of this client's puts that have not ended.
	spent      int64 // spent is inFlight, plus the bytes of the puts that have ended since the measurement began.
	// idle is closed when inFlight falls to zero. Only the holder of the measuring token waits for it.
	idle chan struct{}
}

// take reserves room for n bytes, or returns errFull. After it has returned nil, the caller must call done when the put
// ends. If store.MayBorrow, the room includes the server's loan.
func (r *room) take(ctx context.Context, n int64) error {
	borrow := store.MayBorrow(ctx)
	if decided, err := r.takeFromShare(n, borrow); decided {
		return err
	}
	select {
	case r.measuring <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-r.measuring }()
	// Another put may have measured meanwhile.
	if decided, err := r.takeFromShare(n, borrow); decided {
		return err
	}
	for {
		if err := r.measure(ctx); err != nil {
			return err
		}
		idle, err := r.takeAfterMeasuring(n, borrow)
		if idle == nil {
			return err
		}
		select {
		case <-idle:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// takeAfterMeasuring is like take, for a caller that has just measured. A measurement does not show the puts that
// other clients have on their way, so only one put at a time may go beyond this client's share. If this put must wait
// for that reason, it gets a channel that is closed when the others have ended.
func (r *room) takeAfterMeasuring(n int64, borrow bool) (idle <-chan struct{}, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.spent+n > r.limitLocked(borrow) {
		return nil, errFull
	}
	beyondShare := r.spent+n > r.bytes/roomShare
	if beyondShare && r.inFlight > 0 {
		r.idle = make(chan struct{})
		return r.idle, nil
	}
	r.spendLocked(n)
	return nil, nil
}

// takeFromShare is like take, but only if the last measurement is enough to decide.
func (r *room) takeFromShare(n int64, borrow bool) (decided bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.lacksLocked(n, borrow) {
		return true, errFull
	}
	share := r.bytes / roomShare
	if r.spent+n > share {
		return false, nil
	}
	r.spendLocked(n)
	if r.spent > share/2 || time.Since(r.measuredAt) > remeasureAfter {
		r.measureInBackground()
	}
	return true, nil
}

// left returns what the last measurement found, less what this client has put since.
func (r *room) left() (bytes int64, nearlyFull bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.bytes - r.spent, r.nearlyFull
}

// lacks reports whether the server has just been found to have no room for n bytes.
func (r *room) lacks(n int64, borrow bool) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lacksLocked(n, borrow)
}

func (r *room) lacksLocked(n int64, borrow bool) bool {
	return r.limitLocked(borrow) < n && time.Since(r.measuredAt) < fullFor
}

// limitLocked returns how many bytes the last measurement found room for.
func (r *room) limitLocked(borrow bool) int64 {
	if borrow {
		return r.bytes + r.loan
	}
	return r.bytes
}

func (r *room) spendLocked(n int64) {
	r.spent += n
	r.inFlight += n
}

// done records the end of a put of n bytes that take allowed. err is the put's result.
func (r *room) done(n int64, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inFlight -= n
	if r.inFlight == 0 && r.idle != nil {
		close(r.idle)
		r.idle = nil
	}
	if isFull(err) { // Something else has filled the disk.
		r.bytes = 0
		r.loan = 0
		r.nearlyFull = true
		r.measuredAt = time.Now()
	}
}

// measureInBackground starts a measurement, unless one is in progress.
func (r *room) measureInBackground() {
	select {
	case r.measuring <- struct{}{}:
	default:
		return
	}
	go func() {
		defer func() { <-r.measuring }()
		ctx, cancel := context.WithTimeout(r.life, giveUpAfter)
		defer cancel()
		_ = r.measure(ctx) // If this fails, a later put tries again.
	}()
}

// measure asks the server how much room it has.
//
// Preconditions: the caller holds the token of r.measuring.
func (r *room) measure(ctx context.Context) error {
	r.mu.Lock()
	ended := r.spent - r.inFlight // The server's answer will include these bytes.
	r.mu.Unlock()

	status, err := r.status(ctx)
	if err != nil {
		return err
	}

	r.mu.Lock()
	defer r.mu.Unlock()
	if status.Room() < 0 && r.bytes >= 0 {
		r.log.Warn("a store server is full")
	}
	r.bytes = status.Room()
	r.loan = status.Loan()
	r.nearlyFull = status.Disk().NearlyFull()
	r.measuredAt = time.Now()
	r.spent -= ended
	return nil
}
