package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/torpor-dev/torpor/internal/registry"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// These are judgements, and were not measured. journal/catalog.md has what they cost.
const (
	// A node takes over once the writer has made no progress for busyTakeover while one of its callers waits,
	// or for idleTakeover while none does. A writer at work shows that it is alive several times in busyTakeover.
	busyTakeover = 300 * time.Millisecond
	idleTakeover = 3 * time.Second
	// In a large cluster, a writer whose node has a lease gets patiencePerNode for each node. That is about what a takeover costs there.
	patiencePerNode = time.Millisecond
	// All these grow, up to maxTakeover, while the mark stands still.
	maxTakeover = 30 * time.Second
	// Every node reads the registry for that at each standbyRead, and some at each standbyTick. See standbys.go.
	standbyTick = 50 * time.Millisecond
	standbyRead = time.Second
	// In a large cluster the reads are rarer, so that all the nodes together make 200 a second.
	standbyReadPerNode = 5 * time.Millisecond
	// A node that the store has refused waits refusedDelay longer than an idle one, which may be two reads late.
	refusedDelay = 3 * standbyRead
	// handOverTimeout is how long a node that stops tries to record its last changes.
	handOverTimeout = 3 * time.Second
)

// Writer is one node's part in keeping the catalog. One node at a time writes, and the others stand by to take over.
type Writer struct {
	Catalog
	Registry *registry.Registry
	Node     string
	// Nodes, if set, returns the sorted names of the live nodes, or nil while they are not known.
	Nodes func() []string
	Log   *slog.Logger
	Stats Stats
	// Without has the names of the store servers that the operator knows to be lost. See checkAsIfPutBack.
	Without []string
	// MemoDir is the folder of a cluster's node. See memo.go.
	MemoDir string
	// StandsAlone is set for a node that has a registry of its own, and so needs no eras. See era.go.
	StandsAlone bool
	// NeedsTenure is set for a node that has a registry of its own, and a store that it cannot lock. See tenure.go.
	NeedsTenure bool
	// SharesStore is set for a node of a cluster whose store is a folder or a bucket. See shared.go.
	SharesStore bool

	// Tests lower these. Zero means the constant of the same name.
	partBytes, minLogBytes int
	maxBacklog             int64
	checkTimeout           time.Duration
	// markAge, if a test sets it, stands for the time since the mark last rose.
	markAge time.Duration

	generation   uint64
	began        int64       // began is the registry's revision at the end of Begin.
	voucher      *kv.Voucher // voucher is nil unless the catalog is on store servers.
	tenure       tenure
	sharedTenure sharedTenure
	rises        markRises
	eras         eras
	mustWrite    atomic.Bool // mustWrite has the next claim get a segment, even an empty one.
	refused      atomic.Bool // refused is set if the store has refused this node since the mark last rose.
	abstainUntil atomic.Pointer[time.Time]

	// checkedTerms counts the terms that have passed their check, and have not ended. Without one, this node puts nothing.
	checkedTerms atomic.Int64
}

// Stats counts what one node has done for the catalog.
type Stats struct {
	// Segments, Snapshots and Bytes count what it has put in the store, and Failures the segments and snapshots that it could not.
	Segments, Snapshots, Bytes, Failures atomic.Int64
	// Takeovers counts the times that it has become the writer.
	Takeovers atomic.Int64
	// Writing is the number of this node's terms as writer that have not ended.
	Writing atomic.Int64
	// Broken is set from when this node finds a part of the catalog missing or damaged until it has put a snapshot.
	Broken atomic.Bool

	segmentBytes atomic.Int64
}

// Begin checks the registry against the catalog, and gives it a mark if it has none. The errors are those of Check.
// From then on the registry's client repeats the check whenever it has lost touch, and is disowned if that fails.
func (w *Writer) Begin(ctx context.Context) error {
	if w.listed == nil {
		w.listed = new(listedClaims)
	}
	err := w.Registry.CheckNowAndAfterLosingTouch(ctx, func(ctx context.Context) error {
		err := w.checkAsIfPutBack(ctx, func(ctx context.Context, q store.Quorum) error { return advise(w.under(q).Check(ctx, w.Registry)) })
		if err != nil {
			return err
		}
		return w.checkMemo(ctx)
	}, w.checkAfterLosingTouch)
	if err != nil {
		return err
	}
	state, err := w.Registry.Catalog().Begin(ctx)
	w.generation = state.Generation
	w.began = state.Revision
	if err == nil && w.hasServers() {
		w.voucher = w.Registry.NewVoucher()
		_ = w.voucher.VouchForChecked(ctx) // If this fails, Run does it.
	}
	return err
}

// advise adds what an operator should do to the result of a check.
func advise(err error) error {
	if errors.Is(err, ErrBehind) {
		return fmt.Errorf("%w: run `torpor registry rebuild`, and start this node again", err)
	}
	return err
}

// checkSoon is Check for a node whose callers are waiting.
func (w *Writer) checkSoon(ctx context.Context) error { return w.checkSoonUnder(ctx, store.Quorum{}) }

func (w *Writer) checkSoonUnder(ctx context.Context, q store.Quorum) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	// A store server may just have died, so the first try does not wait for a silent one.
	err := w.under(q.SkippingSilent()).Check(ctx, w.Registry)
	if err != nil && !w.IsFinal(err) && !errors.Is(err, store.ErrUnheard) {
		err = w.under(q).Check(ctx, w.Registry)
	}
	return advise(err)
}

// checkAfterLosingTouch tries until a check passes or fails for good, or ctx ends.
func (w *Writer) checkAfterLosingTouch(ctx context.Context) error {
	if !w.Registry.MemberHasLasted(ctx) {
		w.eras.doubts.Add(1)
	}
	w.rises = markRises{}
	for warned := false; ; warned = true {
		// If the members have restarted, the check must hear as many servers as at a node's start.
		// A node that has merely lost its connections needs fewer, and goes on answering while two servers are down.
		err := w.checkAsIfPutBack(ctx, w.checkSoonUnder)
		if errors.Is(err, store.ErrUnheard) && w.Registry.MemberHasLasted(ctx) {
			err = w.checkSoon(ctx)
		}
		if err == nil || w.IsFinal(err) || ctx.Err() != nil {
			return err
		}
		if !warned {
			w.Log.Warn("this node lost touch with the registry, and answers nothing until it has checked that against the store", "error", err)
		}
		wait.Sleep(ctx, retryEvery)
	}
}

// Run works until ctx ends, and then records the last changes and hands over. It returns early only with an error that IsFinal.
//
// Preconditions: Begin has succeeded. If SharesStore is set, the registry's client holds marks.
func (w *Writer) Run(ctx context.Context) error {
	life, stop := context.WithCancelCause(context.WithoutCancel(ctx))
	w.offerInterims()
	var work sync.WaitGroup
	work.Go(func() { w.standBy(life, &work, stop) })
	work.Go(func() { stop(w.maintain(life)) })
	work.Go(func() { w.tendServers(life) })
	work.Go(func() { w.answerInquiries(life) })
	work.Go(func() { stop(w.VouchForMarks(life)) })
	if w.voucher != nil {
		work.Go(func() { keepVouching(life, w.voucher) })
	}
	if w.MemoDir != "" {
		go w.keepMemo(life) // A disk that hangs must not hold up the node's stop.
	}
	select {
	case <-life.Done():
		work.Wait()
		return context.Cause(life)
	case <-ctx.Done():
	}

	leaving, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverTimeout)
	defer cancel()
	err := w.Registry.AwaitCatalog(leaving, 0, true)
	stop(nil)
	work.Wait()
	if err == nil {
		err = w.release(leaving)
	}
	if err != nil {
		w.Log.Warn("this node's last changes may reach the store's catalog only when a node next runs", "error", err)
	}
	return nil
}

// release lets another node take over at once, if this one is the writer.
func (w *Writer) release(ctx context.Context) error {
	state, err := w.Registry.Catalog().State(ctx)
	if err != nil || !w.isOurs(state.Writer) {
		return err
	}
	return w.Registry.Catalog().Release(ctx, state.Writer)
}

// newName returns the name of a term as writer. No two terms have the same.
func (w *Writer) newName() string { return w.Node + " " + rand.Text() }

// isOurs reports whether this node, in this process or an earlier one, has that name as writer.
func (w *Writer) isOurs(name string) bool { return strings.HasPrefix(name, w.Node+" ") }

// standBy makes this node the writer whenever there is none, or the writer makes no progress.
// It does so even if this node is that writer, since its watch may be behind a frozen member.
// It calls fail if a term finds that the registry may not be used with the store.
func (w *Writer) standBy(ctx context.Context, terms *sync.WaitGroup, fail func(error)) {
	var (
		last       kv.CatalogState
		lastRead   time.Time
		progressAt time.Time // progressAt is when last.Progress was first seen.
		claimedAt  time.Time // claimedAt is when a claim was first seen to wait since then, or zero.
		seen       outage
	)
	for ; ctx.Err() == nil; w.awaitNextLook(ctx) {
		awaited, closely := w.vigil(claimedAt)
		if w.abstains() || !closely && time.Since(lastRead) < max(standbyRead, w.perNode(standbyReadPerNode)) {
			continue
		}
		lastRead = time.Now()
		state, err := w.Registry.Catalog().State(ctx)
		if err != nil {
			continue
		}
		if state.Dispute != "" {
			fail(disputed(state.Dispute))
			return
		}
		if state.Progress != last.Progress {
			progressAt = time.Now()
			claimedAt = time.Time{}
		}
		if claimedAt.IsZero() && state.ClaimedAt > state.Reached {
			claimedAt = time.Now()
		}
		if state.Reached != last.Reached {
			w.refused.Store(false)
			seen = outage{}
		}
		last = state

		// The time that the read took does not count: it is the registry's doing, and has slowed the writer too.
		stalled := lastRead.Sub(progressAt) - time.Since(lastRead)
		ownTermEnded := w.isOurs(state.Writer) && w.Stats.Writing.Load() == 0
		switch {
		case state.Writer == "" || ownTermEnded:
			w.takeOver(ctx, state, terms, fail)
		case !w.writerIsOverdue(ctx, state.Writer, stalled, awaited):
		case seen.excuses(ctx, w, state):
			wait.Sleep(ctx, standbyRead)
		default:
			w.takeOver(ctx, state, terms, fail)
		}
	}
}

// writerIsOverdue reports whether this node should take over. The writer has made no
// progress for the time stalled, and this node's callers have waited for the time awaited.
func (w *Writer) writerIsOverdue(ctx context.Context, writer string, stalled, awaited time.Duration) bool {
	// If one writer after another fails, the fault is not theirs, so each gets longer.
	busyLimit := min(max(busyTakeover, cmp.Or(w.markAge, w.Registry.Catalog().MarkAge())/8), maxTakeover)
	if idleTakeover <= stalled && stalled < busyLimit && w.hasLeft(ctx, writer) {
		busyLimit = idleTakeover // A writer that has died is not waiting for the store.
	}
	patience := w.perNode(patiencePerNode)
	if waited := min(stalled, awaited); busyLimit <= waited && waited < patience && !w.hasLeft(ctx, writer) {
		busyLimit = patience
	}
	idleLimit := max(busyLimit, idleTakeover)
	if w.refused.Load() {
		return stalled >= idleLimit+refusedDelay
	}
	return min(stalled, awaited) >= busyLimit || stalled >= idleLimit
}

// hasLeft reports whether the node that has a name as writer is known to have no lease.
func (w *Writer) hasLeft(ctx context.Context, writer string) bool {
	node, _, _ := strings.Cut(writer, " ")
	alive, err := w.Registry.Nodes().HasLease(ctx, node)
	return err == nil && !alive
}

// takeOver starts a term as the writer, unless there has been progress since last.
func (w *Writer) takeOver(ctx context.Context, last kv.CatalogState, terms *sync.WaitGroup, fail func(error)) {
	name := w.newName()
	state, err := w.Registry.Catalog().TakeOver(ctx, name, last)
	if err != nil || state.Writer != name {
		return
	}
	w.Stats.Takeovers.Add(1)
	w.Stats.Writing.Add(1)
	terms.Go(func() {
		defer w.Stats.Writing.Add(-1)
		t := &term{Writer: w, name: name, changes: changeSet{}, lastGaveUpAt: state.SlowPace}
		err := t.run(ctx, state)
		if w.IsFinal(err) {
			fail(err)
		} else if ctx.Err() == nil && !errors.Is(err, errReplacedAsWriter) {
			w.Log.Warn("this node has stopped writing the store's catalog", "error", err)
		}
	})
}

func (w *Writer) newOutput() *output {
	return &output{
		Catalog:    w.Catalog,
		reg:        w.Registry,
		log:        w.Log,
		generation: w.generation,
		partBytes:  cmp.Or(w.partBytes, partBytes),

		doubtedUpTo: w.doubtedUpTo(),
		saves:       map[string]registry.Save{},
	}
}

// writeSnapshot puts a snapshot while the mark goes on rising.
func (w *Writer) writeSnapshot(ctx context.Context) (snapshot, error) {
	out := w.newOutput()
	out.markRises = true
	return w.writeSnapshotIf(ctx, out, w.checkClustersTenure)
}

// writeSnapshotIf puts a snapshot. On a shared store, it does so only if checkTenure passes after the notice has been put.
func (w *Writer) writeSnapshotIf(ctx context.Context, out *output, checkTenure func(context.Context) error) (snapshot, error) {
	if w.SharesStore {
		out.checkTenure = checkTenure
	}
	var s snapshot
	var err error
	out.era, err = w.enterEra(ctx)
	if err == nil {
		s, err = out.writeSnapshot(ctx)
	}
	w.Stats.Bytes.Add(int64(out.stored))
	if err != nil {
		w.Stats.Failures.Add(1)
		return s, fmt.Errorf("write a snapshot of the registry: %w", err)
	}
	w.Stats.Snapshots.Add(1)
	return s, nil
}
