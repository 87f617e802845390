package registry

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// leasePoll is how often a step or a confirm looks for a lease that it waits for. It is a judgement.
const leasePoll = 50 * time.Millisecond

// A step in a batch adds at most entriesPerBatch ids, and one that is sent alone adds at most entriesPerTxn. See folded.
const (
	entriesPerBatch = 100
	entriesPerTxn   = 1000
)

// Steps has the calls by which an actor's holder changes its record, and proves that it still holds it.
type Steps struct{ r *Registry }

// Steps returns the calls for the steps of ownership.
func (r *Registry) Steps() Steps { return Steps{r} }

// Apply settles a step: it repeats it until it is known to have happened or never to happen, and waits
// while s.Alive has no lease. It returns the record with its new revision. The error is actor.ErrFenced if the
// record has moved on (perhaps after the step happened), ErrAlive, that of Series.Check, or ctx's, which leaves the step in doubt.
//
// Equal steps are one step: to settle one that is in doubt, apply it again. Entries
// come in order of seq, and are marked Undone if the record has settled them.
func (st Steps) Apply(ctx context.Context, s ownership.Step) (actor.Record, []actor.Entry, error) {
	return st.apply(ctx, s, LogKey{Holder: s.Gone}) // Only Reap can end an incarnation of a node that has a log.
}

// apply is Apply, on the further condition that a log key is unchanged, unless that is zero. The error may be ErrLogChanged.
func (st Steps) apply(ctx context.Context, s ownership.Step, sealed LogKey) (actor.Record, []actor.Entry, error) {
	rec := s.Record
	if rec.Revision <= 0 { // The condition would match a record that is absent.
		return actor.Record{}, nil, actor.ErrFenced
	}
	value := encodeRecord(rec, stampOf(s))
	var ahead []actor.Entry
	if len(s.Add) > entriesPerBatch {
		ahead, s.Add = s.Add, nil
	}
	if s.Alive != (actor.Holder{}) {
		ctx = kv.WithClaim(ctx) // A holder shows none of its steps until the catalog has it.
	}
	for isFirst := true; ; isFirst = false {
		txn := stepTxn(s, value, sealed)
		if err := st.complete(ctx, txn, s, isFirst); err != nil {
			return actor.Record{}, nil, err
		}
		resp, err := st.sendAfter(ctx, s, ahead, txn)
		if err != nil {
			return actor.Record{}, nil, err
		}
		if resp.Succeeded {
			return withEntries(s, storedAt(rec, resp.Header.Revision), resp)
		}
		stored := kv.One(resp, 0)
		goneHasLease := kv.One(resp, 1) != nil
		switch {
		case bytes.Equal(stored.GetValue(), value): // An earlier copy of the transaction succeeded.
			return withEntries(s, storedAt(rec, stored.ModRevision), resp)
		case stored == nil:
			return actor.Record{}, nil, actor.ErrDeleted
		case stored.GetModRevision() != rec.Revision:
			return actor.Record{}, nil, actor.ErrFenced
		case goneHasLease:
			return actor.Record{}, nil, ErrAlive
		case kv.One(resp, 2).GetModRevision() != sealed.revision:
			return actor.Record{}, nil, ErrLogChanged
		}
		if precedence := kv.One(resp, 4); precedence != nil {
			err = st.r.giveWay(ctx, precedence)
		} else if aliveHasLease := kv.One(resp, 3) != nil; aliveHasLease {
			err = st.r.Series().Check(ctx, s.Series)
		} else {
			err = st.awaitLease(ctx, s.Alive, resp.Header.Revision)
		}
		if err != nil {
			return actor.Record{}, nil, err
		}
	}
}

// complete adds to a step's transaction what depends on more than the step. isFirst is unset once that transaction has failed.
func (st Steps) complete(ctx context.Context, txn *pb.TxnRequest, s ownership.Step, isFirst bool) error {
	if s.Rebase != nil {
		if err := st.r.withRebase(ctx, txn, s); err != nil {
			return st.unlessApplied(ctx, s, err)
		}
	}
	accounts, err := st.accountsFor(ctx, s)
	if err != nil {
		return err
	}
	if s.Rewind != nil {
		return st.r.withRewind(ctx, txn, s, accounts)
	}
	txn.Success = append(accounts.announce(s.Event, s.Record, actor.Labelling{}), txn.Success...)
	switch {
	case s.ForkPlan != nil:
		fork, err := forkTxn(s.Record, *s.ForkPlan, accounts)
		txn.Success = append(txn.Success, kv.Nested(fork))
		return err
	case s.NewFallback != nil && isFirst: // Most actors have no timers, and need no read.
		txn.Compare = append(txn.Compare, kv.Absent(schema.TimersKey(s.Record.UID)), kv.Absent(schema.FallbackTimersKey(s.Record.UID)))
	case s.NewFallback != nil:
		return st.r.withNewFallback(ctx, txn, s)
	}
	return nil
}

// accountsFor reads the accounts whose webhooks a step's events go to, if it has any. Known may lack a webhook that has been confirmed.
func (st Steps) accountsFor(ctx context.Context, s ownership.Step) (Accounts, error) {
	ids := []actor.ID{s.Record.ID}
	switch {
	case s.ForkPlan != nil:
		ids = append(ids, s.ForkPlan.Forks...)
	case s.Event == "":
		return nil, nil
	}
	return st.r.Tenants().Owning(ctx, ids...)
}

// unlessApplied returns the refusal of a step, or nil if its record has moved on. An earlier copy of the step may be the cause of both,
// which its transaction then finds out.
func (st Steps) unlessApplied(ctx context.Context, s ownership.Step, refusal error) error {
	resp, err := st.r.Read(ctx, kv.Get(schema.RecordKey(s.Record.ID)))
	if err != nil || kv.One(resp, 0).GetModRevision() != s.Record.Revision {
		return err
	}
	return refusal
}

// sendAfter sends a step's transaction once it has written ids that are too many for that. Each page has the step's conditions,
// and if those fail, so has the step. Until the step has happened nobody reads these ids, since the actor is held.
func (st Steps) sendAfter(ctx context.Context, s ownership.Step, ids []actor.Entry, step *pb.TxnRequest) (*pb.TxnResponse, error) {
	for page := range slices.Chunk(ids, entriesPerTxn) {
		resp, err := st.r.Txn(ctx, &pb.TxnRequest{Compare: step.Compare, Success: putEntries(s.Record.UID, page), Failure: step.Failure})
		if !resp.GetSucceeded() {
			return resp, err
		}
	}
	if s.ForkPlan != nil || s.Rebase != nil { // These use others' keys, which the batch key does not cover, so they are sent alone.
		return st.r.Txn(ctx, step)
	}
	return st.r.Write(ctx, schema.DeletionKey(s.Record.ID), step)
}

// stampOf hashes all of a step, since two steps that spend different request ids can write equal records.
func stampOf(s ownership.Step) stamp {
	e := encoder{encodeRecord(s.Record, stamp{})}
	e.Uint(uint64(s.Record.Revision))
	e.Uint(uint64(s.Clear))
	e.text(schema.NodeKey(s.Alive))
	e.text(schema.NodeKey(s.Gone))
	e.Len(len(s.Add))
	for _, entry := range s.Add {
		e.Bytes(encodeEntry(entry))
	}
	e.flag(s.Garbage != nil)
	if s.Garbage != nil {
		e.Bytes(encodeGarbage(*s.Garbage))
	}
	if s.ForkPlan != nil {
		e.Bytes(kv.EncodeJSON(s.ForkPlan.ForkTargets))
		e.Bytes(kv.EncodeJSON(s.ForkPlan.Series))
	}
	if s.Nonce != "" {
		e.text(s.Nonce)
	}
	sum := sha256.Sum256(e.Writer)
	return stamp(sum[:])
}

// stepTxn returns the transaction for a step, whose record is encoded as value. If the transaction fails, it reads
// the record, the key of the Gone holder, the log key, the key of the Alive holder and that of a precedence.
// Both branches end by reading the entries, if the step wants them.
func stepTxn(s ownership.Step, value []byte, sealed LogKey) *pb.TxnRequest {
	key := schema.RecordKey(s.Record.ID)
	uid := s.Record.UID
	txn := &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(key, s.Record.Revision)),
		Success: kv.Do(kv.Put(key, value)),
		Failure: kv.Do(kv.Get(key), kv.Get(schema.NodeKey(s.Gone)), kv.Get(schema.LogKey(sealed.Holder)), kv.Get(schema.NodeKey(s.Alive)),
			kv.Get(schema.PrecedenceKey(uid))),
	}
	txn.Compare = append(txn.Compare, kv.Absent(schema.PrecedenceKey(uid)))
	if s.Series != (actor.Series{}) {
		txn.Compare = append(txn.Compare, isCurrent(s.Series))
	}
	if s.Alive != (actor.Holder{}) {
		txn.Compare = append(txn.Compare, kv.Present(schema.NodeKey(s.Alive)))
	}
	if s.Gone != (actor.Holder{}) {
		txn.Compare = append(txn.Compare, kv.Absent(schema.NodeKey(s.Gone)))
	}
	if sealed != (LogKey{}) {
		txn.Compare = append(txn.Compare, sealed.unchanged())
		// Another seal may have found an entry that no quorum had, and its step may have stopped after some pages.
		txn.Success = append(txn.Success, kv.DelSpan(schema.EntriesOf(uid).Beyond(schema.EntryKey(uid, s.Record.Seq))))
	}
	txn.Success = append(txn.Success, putEntries(uid, s.Add)...)
	if s.Clear > 0 {
		txn.Success = append(txn.Success, kv.DelSpan(schema.Span{From: schema.EntryKey(uid, 0), To: schema.EntryKey(uid, s.Clear+1)}))
	}
	if s.Garbage != nil {
		txn.Success = append(txn.Success, putGarbage(*s.Garbage, s.Record.Revision))
		txn.Success = append(txn.Success, releasePin(actor.Origin{Pin: s.Garbage.Unpin}, uid)...)
	}
	if s.Rewind != nil && s.Rewind.Inherited > 0 { // The rewind's own hold has kept that pin until now.
		txn.Success = append(txn.Success, holdPin(s.Record.Origin, uid)...)
	}
	if s.LostPage != nil {
		txn.Success = append(txn.Success, kv.Put(schema.LostKey(uid, s.Record.LostPages-1), encodeLost(*s.LostPage)))
	}
	if s.EarlierReboot != 0 {
		txn.Success = append(txn.Success, kv.Put(schema.RebootedKey(uid, s.EarlierReboot), []byte(schema.BigEndian(s.Record.Rollbacks))))
	}
	if s.CrashOutput != nil {
		slot := schema.CrashOutputSlot(s.Record)
		ours := schema.CrashOutputKey(s.Record)
		txn.Success = append(txn.Success, kv.DelSpan(schema.Span{From: slot.From, To: ours}), kv.Put(ours, s.CrashOutput),
			kv.DelSpan(slot.Beyond(ours)))
	}
	if s.WantEntries {
		txn.Success = append(txn.Success, kv.GetSpan(schema.EntriesOf(uid)))
		txn.Failure = append(txn.Failure, kv.GetSpan(schema.EntriesOf(uid)))
	}
	return txn
}

// putEntries returns the writes that keep some request ids.
func putEntries(uid actor.UID, entries []actor.Entry) []*pb.RequestOp {
	puts := make([]*pb.RequestOp, len(entries))
	for i, e := range entries {
		puts[i] = kv.Put(schema.EntryKey(uid, e.Seq), encodeEntry(e))
	}
	return kv.Folded(puts)
}

// withEntries returns Apply's results, from the answer to stepTxn.
func withEntries(s ownership.Step, rec actor.Record, resp *pb.TxnResponse) (actor.Record, []actor.Entry, error) {
	if !s.WantEntries {
		return rec, nil, nil
	}
	entries, err := kv.DecodeAll(kv.All(resp, len(resp.Responses)-1), decodeEntry)
	for i, e := range entries {
		entries[i].Undone = e.Undone || e.Seq <= rec.Settled
	}
	return rec, entries, err
}

// Confirm returns nil once a read that began after the call shows rec's uid and fence, and its holder's lease.
// It waits while that lease is missing. Concurrent calls share reads. The error is actor.ErrFenced or ctx's.
func (st Steps) Confirm(ctx context.Context, rec actor.Record) error {
	for {
		resp, err := st.r.Read(ctx, kv.Get(schema.RecordKey(rec.ID)), kv.Get(schema.NodeKey(rec.Holder)))
		if err != nil {
			return err
		}
		if kv.One(resp, 0) == nil {
			return actor.ErrDeleted
		}
		current, err := decodeRecord(kv.One(resp, 0))
		if err != nil {
			return err
		}
		sameFence := current.UID == rec.UID && current.Fence == rec.Fence
		if !sameFence || !current.Held() || current.Holder != rec.Holder {
			return actor.ErrFenced
		}
		if holderHasLease := kv.One(resp, 1) != nil; holderHasLease {
			return nil
		}
		if err := st.awaitLease(ctx, rec.Holder, resp.Header.Revision); err != nil {
			return err
		}
	}
}

// NextRound returns a channel that is closed when this node's streams should next call Confirm. It confirms nothing.
// Streams that wait for it share one read, and cannot swamp the registry. See package rounds.
func (st Steps) NextRound() <-chan struct{} { return st.r.Pool().NextRound() }

// awaitLease gives h, which had no lease at revision, a moment to take one.
func (st Steps) awaitLease(ctx context.Context, h actor.Holder, revision int64) error {
	if s := st.r.session.Load(); s != nil && s.node.Holder == h {
		s.missingAt(revision)
	}
	wait.Sleep(ctx, leasePoll)
	return ctx.Err()
}
