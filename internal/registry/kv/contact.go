package kv

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The members' disks may have been put back while a client was frozen or cut off. Nothing that the client has seen need
// show that, so only the store can tell. A node therefore takes no answer from the registry, once it has lost touch
// with it, until it has checked the registry against the store's catalog.
//
// A member must restart to get an old disk, and that ends its connections. So a client is in touch for as long as its answers
// come on connections that it knows. A new connection becomes known when a known one answers a call that began after it was
// made, since a member that has run all along still has its quorum. So the restart of one member needs no check.
//
// Connections also break on a busy machine. So each answer names the member's process too, and MemberHasLasted tells
// whether the members have really restarted. A check can then ask more of the store if they have.

// lostAfter is a silence that counts as losing touch even if the connections have lasted, as they
// do when a machine is put back together with its memory. It is a judgement, and is longer than an election.
const lostAfter = 3 * time.Second

// These are judgements.
const (
	// meetEvery is how often a node asks every member for the name of its process, while its connections last.
	meetEvery = 10 * time.Second
	// meetAgainAfter takes its place while a member that is connected has yet to be met.
	meetAgainAfter = time.Second
	// reconnectEvery is how often it looks for connections that have ended, or are new. That makes no call.
	reconnectEvery = 100 * time.Millisecond
)

// contact notices when a client loses touch with the registry. Its zero value is ready to use, and holds no call back.
type contact struct {
	mu      sync.Mutex
	dials   uint64            // dials counts the connections that have been made.
	dialOf  map[string]uint64 // dialOf has the number of each member's latest connection, by its address.
	known   uint64            // known is the number of the latest connection that is known. All before it are known too.
	heardAt time.Time         // heardAt is when the latest answer came.
	// firstHeard has, for each process of a member, what losses was after its first answer.
	firstHeard map[string]uint64

	losses  uint64        // losses counts the times that the client has lost touch.
	checked uint64        // checked is what losses was when the last check that passed began.
	guarded bool          // guarded is set once calls wait for a check.
	changed chan struct{} // changed, unless it is nil, is closed when losses or checked rises.
}

// dialed notes a new connection to a member.
func (t *contact) dialed(addr string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.dialOf == nil {
		t.dialOf = map[string]uint64{}
	}
	t.dials++
	t.dialOf[addr] = t.dials
}

// sending is called before a call that takes a quorum. answered must be called with the member's address if that call succeeds.
func (t *contact) sending() (answered func(addr string)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	dials := t.dials
	return func(addr string) {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.known = max(t.known, t.vouchLocked(addr, dials))
		t.heardAt = time.Now()
	}
}

// vouchLocked returns the number of the latest connection that an answer makes known. The call began after so many dials.
func (t *contact) vouchLocked(addr string, dials uint64) uint64 {
	if t.dialOf[addr] <= t.known && time.Since(t.heardAt) < lostAfter {
		return dials
	}
	t.losses++
	t.wakeLocked()
	return t.dials // The check that must now follow speaks for them all.
}

// processIn returns the name of the process that gave an answer.
func processIn(trailer metadata.MD) string { return strings.Join(trailer[logmark.ProcessKey], "") }

// heardFrom notes the process that gave an answer.
//
// Preconditions: that answer has been reported as sending says, or a member has been seen to have lasted since.
func (t *contact) heardFrom(process string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.firstHeard == nil {
		t.firstHeard = map[string]uint64{}
	}
	if _, heard := t.firstHeard[process]; !heard && process != "" {
		t.firstHeard[process] = t.losses
	}
}

// wasChecked reports whether a process has been a member of a registry that passed a check.
func (t *contact) wasChecked(process string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	losses, heard := t.firstHeard[process]
	return heard && losses <= t.checked
}

// MemberHasLasted reports whether some member has run ever since the registry passed a check, and still has its quorum.
// If so, the members' disks have not been put back. It asks all the members, and does not wait for a check.
func (r *Client) MemberHasLasted(ctx context.Context) bool {
	for process := range r.askMembers(ctx) {
		if r.pool.contact.wasChecked(process) {
			return true
		}
	}
	return false
}

// meetMembers keeps learning the processes of the members that this client does not call, until ctx ends.
// Any one of them can then be seen to have lasted. It meets a member as soon as that has restarted, since the
// last one that it knows may be the next to stop. Restarts in turn would then look like a stop of them all.
func (r *Client) meetMembers(ctx context.Context, every time.Duration) {
	var known []uint64
	var due time.Time
	isNew := func(dial uint64) bool { return !slices.Contains(known, dial) }
	for ; ctx.Err() == nil; wait.Sleep(ctx, reconnectEvery) {
		if len(r.pool.Members()) < 2 {
			continue
		}
		ready := r.pool.reconnect()
		if time.Now().Before(due) && !slices.ContainsFunc(ready, isNew) {
			continue
		}
		known = ready
		pause := every
		if r.pool.contact.meet(r.askMembers(ctx), func() bool { return r.MemberHasLasted(ctx) }) < len(ready) {
			pause = meetAgainAfter
		}
		due = time.Now().Add(pause)
	}
}

// reconnect dials each member whose connection has ended, which gRPC leaves until the next call to that member.
// It returns the numbers of the connections that are ready.
func (p *Pool) reconnect() (ready []uint64) {
	for _, c := range p.Members() {
		switch c.GetState() {
		case connectivity.Idle:
			c.Connect()
		case connectivity.Ready:
			ready = append(ready, p.contact.latestDial(strings.TrimPrefix(c.Target(), scheme)))
		}
	}
	return ready
}

func (t *contact) latestDial(addr string) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.dialOf[addr]
}

// meet learns each process as soon as it has answered, since a member that is frozen holds the rest of the answers up for seconds.
// It returns how many of the answers came from processes that have passed a check.
func (t *contact) meet(answers iter.Seq[string], memberHasLasted func() bool) (met int) {
	for process := range answers {
		if !t.wasChecked(process) && memberHasLasted() {
			t.heardFrom(process)
		}
		if t.wasChecked(process) {
			met++
		}
	}
	return met
}

// askMembers makes a linearizable read at every member, and yields the process of each that answers.
func (r *Client) askMembers(ctx context.Context) iter.Seq[string] {
	return func(yield func(string) bool) {
		ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
		defer cancel()
		members := r.pool.Members()
		answers := make(chan string, len(members))
		for _, member := range members {
			go func() {
				var trailer metadata.MD
				_, err := pb.NewKVClient(member).Txn(ctx, &pb.TxnRequest{Success: Do(Get(schema.IdentityKey))}, grpc.Trailer(&trailer))
				if err != nil {
					trailer = nil
				}
				answers <- processIn(trailer)
			}()
		}
		for range members {
			if process := <-answers; process != "" && !yield(process) {
				return
			}
		}
	}
}

func (t *contact) wakeLocked() {
	if t.changed != nil {
		close(t.changed)
		t.changed = nil
	}
}

// state returns the count of losses, whether the client must wait for a check, and a channel that is closed when either may change.
func (t *contact) state() (losses uint64, inDoubt bool, changed <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.changed == nil {
		t.changed = make(chan struct{})
	}
	return t.losses, t.guarded && t.checked < t.losses, t.changed
}

// InDoubt reports whether calls now wait for a check of the registry.
func (r *Client) InDoubt() bool {
	_, inDoubt, _ := r.pool.contact.state()
	return inDoubt
}

// check calls fn. If that succeeds, the losses that came before the call count no more.
func (t *contact) check(ctx context.Context, fn func(context.Context) error) error {
	losses, _, _ := t.state()
	if err := fn(EvenInDoubt(ctx)); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.guarded = true
	t.checked = max(t.checked, losses)
	t.wakeLocked()
	return nil
}

type evenInDoubtKey struct{}

// EvenInDoubt returns a context whose reads and transactions do not wait for a check.
func EvenInDoubt(ctx context.Context) context.Context {
	return context.WithValue(ctx, evenInDoubtKey{}, true)
}

func goesEvenInDoubt(ctx context.Context) bool { return ctx.Value(evenInDoubtKey{}) != nil }

// CheckNowAndAfterLosingTouch returns the error of first. If that is nil, then whenever the client has lost touch with the
// registry, it calls again, and all calls but those for its lease wait for that. If again fails, or the registry has lost a
// write of this client's, the registry is disowned. Both functions may read the registry with the context that they are given.
func (r *Client) CheckNowAndAfterLosingTouch(ctx context.Context, first, again func(context.Context) error) error {
	if err := r.checkInTouch(ctx, first); err != nil {
		return err
	}
	go r.meetMembers(r.life, meetEvery)
	both := func(ctx context.Context) error {
		// This comes first, because the store may be slow, and the members compact their history meanwhile.
		if err := r.checkOwnWrites(ctx); err != nil {
			return err
		}
		return again(ctx)
	}
	go func() {
		for r.life.Err() == nil && !r.isReplaced() {
			_, inDoubt, changed := r.pool.contact.state()
			if !inDoubt {
				select {
				case <-changed:
				case <-r.life.Done():
				}
			} else if err := r.checkInTouch(r.life, both); err != nil && r.life.Err() == nil {
				r.Disown(err)
			}
		}
	}()
	return nil
}

// checkInTouch makes a check, and reads the registry meanwhile. Otherwise a slow check would itself be a silence, and need another.
func (r *Client) checkInTouch(ctx context.Context, fn func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for wait.Sleep(ctx, lostAfter/6) == nil {
			_, _ = r.Read(EvenInDoubt(ctx), Get(schema.IdentityKey)) // Only the answer's coming matters.
		}
	}()
	return r.pool.contact.check(ctx, fn)
}

// awaitCheck returns once the client has been in touch with the registry ever since it was last checked.
func (r *Client) awaitCheck(ctx context.Context) error {
	for {
		_, inDoubt, changed := r.pool.contact.state()
		if !inDoubt || goesEvenInDoubt(ctx) {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return errUnchecked(ctx)
		case <-r.replaced.Done():
			return ErrReplaced
		case <-r.life.Done():
			return errClosed
		}
	}
}

// errUnchecked is the error of a call whose context has ended while it waited for a check.
func errUnchecked(ctx context.Context) error {
	return actor.StoreWait{Err: fmt.Errorf("wait for a check of the registry against the store's catalog: %w", ctx.Err())}
}

// WatchTouch returns a function that fails if the client has lost touch with the registry since the call.
// The registry may then have been put back, so a mark that has passed a revision need not cover what was read at it.
func (r *Client) WatchTouch() (stayedInTouch func() error) {
	before, _, _ := r.pool.contact.state()
	return func() error {
		if losses, _, _ := r.pool.contact.state(); losses != before {
			return errors.New("the registry has been out of touch")
		}
		return nil
	}
}
