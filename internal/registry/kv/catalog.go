package kv

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Catalog has the calls with which package catalog copies the registry into the store.
// That package explains claims, the mark and generations. mark.go has the calls that wait for the copy.
type Catalog struct {
	r *Client
	// InEraOf sets era, which holds while just so many claims have been skipped.
	era     []*pb.Compare
	skipped uint64
}

// Catalog returns the calls for the catalog's writers and readers.
func (r *Client) Catalog() Catalog { return Catalog{r: r} }

// ErrCompacted means that the registry no longer has the history that it was asked for.
var ErrCompacted = errors.New("the registry has compacted its history past the catalog's mark")

// ErrEraOver means that claims have been skipped since the one that InEraOf was given.
var ErrEraOver = errors.New("the catalog has entered a new era")

// ErrMarkMoved means that another writer has raised the mark first.
var ErrMarkMoved = errors.New("another writer has raised the catalog's mark")

// CatalogState is what the registry knows of the catalog, at one revision.
type CatalogState struct {
	Revision int64
	// Generation is zero until BeginCatalog, and rises at each rebuild.
	Generation uint64
	// Claims counts the claims of this generation, with those that were skipped.
	Claims uint64
	// ClaimedAt is the revision of the latest claim. While it is beyond the mark, somebody waits for the writer.
	ClaimedAt int64
	skipped   uint64
	skippedAt int64 // skippedAt is the revision of the latest skip.
	Mark
	// Interim is how far the catalog has come if interim segments count too. It means nothing unless it is beyond Mark.
	Interim Mark
	// InterimTurn is zero unless a node has the turn.
	InterimTurn InterimTurn
	// Writer is the name that the current writer chose, or empty if there is none.
	Writer string
	// Trouble is why the store has refused the catalog, if it has since the mark last rose.
	Trouble string
	// Dispute is empty unless a node has shown that the registry and the store have both been put back.
	Dispute string
	// Progress is the revision at which the mark last rose, or a writer last showed that it is alive.
	Progress int64
	// SlowPace is the time for a segment at which a writer gave up, unless one has been quick since.
	SlowPace time.Duration
}

// Mark says how far the catalog has come. It is zero until the first snapshot is in the store.
type Mark struct {
	// Reached is a revision up to which the catalog has every lasting change.
	Reached int64
	// Logged is where the last segment or snapshot ends. Invariant: nothing lasting changed between Logged and Reached.
	Logged int64
	// Claim is the number of the claim that was made at Logged. It is zero until a generation's first segment.
	Claim uint64
	// ClaimID is that claim's ID, which no other history has. A mark from before format 9 has none.
	ClaimID string
}

// Encode writes Reached first, so that etcd's comparison of two values compares the marks.
func (m Mark) Encode() []byte {
	return []byte(schema.BigEndian(uint64(m.Reached)) + schema.BigEndian(uint64(m.Logged)) + schema.BigEndian(m.Claim) + m.ClaimID)
}

func DecodeMark(value []byte) Mark {
	var fields [24]byte
	copied := copy(fields[:], value)
	return Mark{
		Reached: int64(binary.BigEndian.Uint64(fields[:])),
		Logged:  int64(binary.BigEndian.Uint64(fields[8:])),
		Claim:   binary.BigEndian.Uint64(fields[16:]),
		ClaimID: string(value[copied:]),
	}
}

func GetCatalogState() *pb.RequestOp { return GetSpan(schema.Prefixed(schema.CatalogPrefix)) }

// StateIn decodes the answer to a transaction whose last operation was GetCatalogState. It tells
// the waiters, unless the transaction is a check's: that may yet find that the mark is another history's.
func (c Catalog) StateIn(ctx context.Context, resp *pb.TxnResponse) CatalogState {
	s := CatalogState{Revision: resp.Header.Revision}
	for _, row := range All(resp, len(resp.Responses)-1) {
		switch string(row.Key) {
		case schema.GenerationKey:
			s.Generation = binary.BigEndian.Uint64(row.Value)
		case schema.ClaimKey:
			s.Claims += uint64(row.Version)
			s.ClaimedAt = row.ModRevision
		case schema.SkippedKey:
			s.skipped = binary.BigEndian.Uint64(row.Value)
			s.skippedAt = row.ModRevision
			s.Claims += s.skipped
		case schema.MarkKey:
			s.Mark = DecodeMark(row.Value)
			s.Progress = max(s.Progress, row.ModRevision)
		case schema.InterimKey:
			s.Interim = DecodeMark(row.Value)
		case schema.InterimTurnKey:
			s.InterimTurn = InterimTurn{string(row.Value), row.ModRevision}
		case schema.WriterKey:
			s.Writer = string(row.Value)
			s.Progress = max(s.Progress, row.ModRevision)
		case schema.SlowPaceKey:
			s.SlowPace = time.Duration(binary.BigEndian.Uint64(row.Value))
		case schema.DisputeKey:
			s.Dispute = string(row.Value)
		case schema.TroubleKey:
			s.Trouble = string(row.Value)
		}
	}
	if !goesEvenInDoubt(ctx) {
		c.r.mark.noteState(s)
	}
	return s
}

// changeState applies ops if the conditions hold, and returns the state that follows in either case.
func (c Catalog) changeState(ctx context.Context, conditions []*pb.Compare, ops ...*pb.RequestOp) (CatalogState, error) {
	resp, err := c.r.Txn(ctx, &pb.TxnRequest{
		Compare: append(conditions, c.era...),
		Success: append(ops, GetCatalogState()),
		Failure: Do(GetCatalogState()),
	})
	if err != nil {
		return CatalogState{}, err
	}
	return c.StateIn(ctx, resp), nil
}

// State reads the state now.
func (c Catalog) State(ctx context.Context) (CatalogState, error) {
	resp, err := c.r.Read(ctx, GetCatalogState())
	if err != nil {
		return CatalogState{}, err
	}
	return c.StateIn(ctx, resp), nil
}

// Begin gives a registry that has never had a catalog its first generation, and a mark of zero.
func (c Catalog) Begin(ctx context.Context) (CatalogState, error) {
	return c.changeState(ctx, When(Absent(schema.GenerationKey)), Put(schema.GenerationKey, []byte(schema.BigEndian(1))),
		Put(schema.MarkKey, Mark{}.Encode()))
}

// Lineage is a random name that the registry has had since it was founded or last rebuilt. It is empty during a rebuild.
func (c Catalog) Lineage() string {
	if c.r.HalfRebuilt() {
		return ""
	}
	return c.r.identity
}

// Claim is a number that no other claim of its generation has, and the revision at which the registry gave it out.
type Claim struct {
	Number   uint64
	Revision int64
	// ID is random. A registry that has been put back may give out the same number at the same revision, but not the same ID.
	ID string

	skipped uint64 // skipped is how many claims had been skipped before it.
}

// ClaimNumber makes a claim. The counter is the version that etcd keeps for the key, so no two claims
// conflict. A late copy of the transaction only makes one more claim.
func (c Catalog) ClaimNumber(ctx context.Context) (Claim, error) {
	id := rand.Text()
	s, err := c.changeState(ctx, nil, putClaim(id))
	return Claim{Number: s.Claims, Revision: s.Revision, ID: id, skipped: s.skipped}, err
}

func putClaim(id string) *pb.RequestOp { return Put(schema.ClaimKey, []byte(id)) }

// SkipClaims gives every later claim a number above least. It records the numbers that it leaves out.
func (c Catalog) SkipClaims(ctx context.Context, least uint64) error {
	s, err := c.State(ctx)
	// slack is how many claims may come between the read and the skip. It grows, so that a busy registry cannot starve the skip.
	for slack := uint64(0); err == nil && s.Claims < least; slack = min(2*slack+1, math.MaxUint32) {
		version := &pb.Compare_Version{Version: int64(s.Claims - s.skipped + slack + 1)}
		fewClaims := &pb.Compare{Key: []byte(schema.ClaimKey), Target: pb.Compare_VERSION, Result: pb.Compare_LESS, TargetUnion: version}
		s, err = c.changeState(ctx, When(Modified(schema.SkippedKey, pb.Compare_LESS, s.Revision+1), fewClaims),
			Put(schema.SkippedKey, []byte(schema.BigEndian(s.skipped+least-s.Claims))),
			Put(schema.SkipPrefix+schema.BigEndian(least), []byte(schema.BigEndian(s.Claims+slack)+rand.Text())))
	}
	return err
}

// EraID returns the random ID of the last skip before a claim, or "" if none is recorded. Two histories may skip to one number.
func (c Catalog) EraID(ctx context.Context, claim uint64) (string, error) {
	last := GetSpan(schema.Span{From: schema.SkipPrefix, To: schema.SkipPrefix + schema.BigEndian(claim)})
	last.GetRequestRange().SortOrder = pb.RangeRequest_DESCEND
	last.GetRequestRange().Limit = 1
	resp, err := c.r.Read(ctx, last)
	if err != nil || One(resp, 0) == nil {
		return "", err
	}
	return string(One(resp, 0).Value[8:]), nil
}

// NeverMade reports whether the registry is sure not to have made a claim: it has not come so far, or has skipped that number,
// or came to it by another skip than eraID's, unless that is empty.
func (c Catalog) NeverMade(ctx context.Context, claim uint64, eraID string) (bool, error) {
	if own, err := c.EraID(ctx, claim); err != nil || eraID != "" && own != eraID {
		return err == nil, err
	}
	next := GetSpan(schema.Span{From: schema.SkipPrefix + schema.BigEndian(claim), To: schema.Prefixed(schema.SkipPrefix).To})
	next.GetRequestRange().Limit = 1
	resp, err := c.r.Read(ctx, next, GetCatalogState())
	if err != nil {
		return false, err
	}
	skip := One(resp, 0)
	return claim > c.StateIn(ctx, resp).Claims || skip != nil && binary.BigEndian.Uint64(skip.Value) < claim, nil
}

// Dispute has every node refuse this registry, for a reason, until it has been rebuilt. The first reason stays.
func (c Catalog) Dispute(ctx context.Context, reason string) error {
	_, err := c.changeState(ctx, When(Absent(schema.DisputeKey)), Put(schema.DisputeKey, []byte(reason)))
	return err
}

// InEraOf returns a Catalog whose RaiseMark and RaiseInterimMark do nothing, and return ErrEraOver, if claims have been
// skipped since claim. That claim may then be of a history that the registry has lost.
func (c Catalog) InEraOf(claim Claim) Catalog {
	c.era = When(Absent(schema.SkippedKey))
	if claim.skipped != 0 {
		c.era = When(ValueIs(schema.SkippedKey, schema.BigEndian(claim.skipped)))
	}
	c.skipped = claim.skipped
	return c
}

// raise is changeState for a rise of either mark.
func (c Catalog) raise(ctx context.Context, conditions []*pb.Compare, ops ...*pb.RequestOp) error {
	s, err := c.changeState(ctx, conditions, ops...)
	if err == nil && c.era != nil && s.skipped != c.skipped {
		return ErrEraOver
	}
	return err
}

// ClaimAt returns the ID of the claim that was the latest at a revision. The error may be ErrCompacted.
//
// Preconditions: the registry has reached that revision.
func (c Catalog) ClaimAt(ctx context.Context, revision int64) (id string, err error) {
	value, err := c.valueAt(ctx, schema.ClaimKey, revision)
	return string(value), err
}

// valueAt returns a key's value at a revision, or nil if it had none. The error may be ErrCompacted.
func (c Catalog) valueAt(ctx context.Context, key string, revision int64) ([]byte, error) {
	then := Get(key)
	then.GetRequestRange().Revision = revision
	resp, err := c.r.Run(ctx, then) // The read stays out of the batches, because its error would fail the whole batch.
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return nil, ErrCompacted
	}
	if err != nil {
		return nil, err
	}
	return One(resp, 0).GetValue(), nil
}

// skippedAt returns how many claims had been skipped at a revision that the registry has reached. The error may be ErrCompacted.
func (c Catalog) skippedAt(ctx context.Context, revision int64) (uint64, error) {
	s, err := c.State(ctx)
	if err != nil || s.skippedAt <= revision {
		return s.skipped, err
	}
	value, err := c.valueAt(ctx, schema.SkippedKey, revision)
	if value == nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}

// TakeOver makes writer the catalog's writer, unless there has been progress since last. The returned state says who is the writer.
func (c Catalog) TakeOver(ctx context.Context, writer string, last CatalogState) (CatalogState, error) {
	noProgress := When(Modified(schema.MarkKey, pb.Compare_LESS, last.Progress+1),
		Modified(schema.WriterKey, pb.Compare_LESS, last.Progress+1))
	return c.changeState(ctx, noProgress, Put(schema.WriterKey, []byte(writer)))
}

// KeepAlive shows that writer is alive and at work, if it is still the writer.
func (c Catalog) KeepAlive(ctx context.Context, writer string) error {
	_, err := c.changeState(ctx, When(ValueIs(schema.WriterKey, writer)), Touch(schema.WriterKey))
	return err
}

// Release lets another node take over from writer without waiting.
func (c Catalog) Release(ctx context.Context, writer string) error {
	_, err := c.changeState(ctx, When(ValueIs(schema.WriterKey, writer)), Put(schema.WriterKey, nil))
	return err
}

// GiveUp is Release for a writer whose segments each take too long.
func (c Catalog) GiveUp(ctx context.Context, writer string, pace time.Duration) error {
	_, err := c.changeState(ctx, When(ValueIs(schema.WriterKey, writer)), Put(schema.WriterKey, nil),
		Put(schema.SlowPaceKey, []byte(schema.BigEndian(uint64(pace)))))
	return err
}

// ForgetSlowPace is for a writer that has done better than the one which gave up.
func (c Catalog) ForgetSlowPace(ctx context.Context) error {
	_, err := c.changeState(ctx, nil, Del(schema.SlowPaceKey))
	return err
}

// RaiseMark sets the mark, unless it is that high already.
//
// Preconditions: the store has every lasting change up to m.Reached.
func (c Catalog) RaiseMark(ctx context.Context, m Mark) error {
	return c.raise(ctx, When(markBelow(m.Reached)), Put(schema.MarkKey, m.Encode()), Del(schema.TroubleKey))
}

// RaiseMarkFrom is RaiseMark for a writer that goes on from the mark last. It returns ErrMarkMoved if the registry has another.
//
// Preconditions: as for RaiseMark, and m is beyond last.
func (c Catalog) RaiseMarkFrom(ctx context.Context, last, m Mark) error {
	s, err := c.changeState(ctx, When(ValueIs(schema.MarkKey, string(last.Encode()))), Put(schema.MarkKey, m.Encode()), Del(schema.TroubleKey))
	switch {
	case err != nil, s.Mark == m:
		return err
	case s.Mark == last:
		return ErrEraOver
	}
	return ErrMarkMoved
}

// RaiseInterimMark sets the mark of the interim segments, unless it is that high already.
//
// Preconditions: two store servers have every lasting change up to m.Reached.
func (c Catalog) RaiseInterimMark(ctx context.Context, m Mark) error {
	below := ValueIs(schema.InterimKey, schema.BigEndian(uint64(m.Reached)))
	below.Result = pb.Compare_LESS
	raise := Nested(&pb.TxnRequest{Compare: When(below), Success: Do(Put(schema.InterimKey, m.Encode()))})
	return c.raise(ctx, nil, Nested(&pb.TxnRequest{
		Compare: When(Absent(schema.InterimKey)),
		Success: Do(Put(schema.InterimKey, m.Encode())),
		Failure: Do(raise),
	}))
}

// ReportTrouble tells those who wait why the store has not taken the changes up to revision, unless it has by now.
func (c Catalog) ReportTrouble(ctx context.Context, revision int64, cause error) error {
	_, err := c.changeState(ctx, When(markBelow(revision)), Put(schema.TroubleKey, []byte(cause.Error())))
	return err
}

func markBelow(revision int64) *pb.Compare {
	c := ValueIs(schema.MarkKey, schema.BigEndian(uint64(revision)))
	c.Result = pb.Compare_LESS
	return c
}

// markReaches holds for an equal mark too, because the mark's value has more bytes after Reached.
func markReaches(revision int64) *pb.Compare {
	c := ValueIs(schema.MarkKey, schema.BigEndian(uint64(revision)))
	c.Result = pb.Compare_GREATER
	return c
}

// PointAfter returns a committed place in the raft log that is no earlier than revision.
func (c Catalog) PointAfter(ctx context.Context, revision int64) (logmark.Point, error) {
	if c.r.mark.latestRevision() < revision {
		if _, err := c.State(ctx); err != nil {
			return logmark.Point{}, err
		}
	}
	return c.r.pool.witness.furthest(), nil
}

// Change is a lasting key's new value, or its deletion.
type Change struct {
	Key     string
	Value   []byte
	Deleted bool
	// Revision is when the change was made. It is zero in the catalog, and for the service clock, which the mark does not wait for.
	Revision int64
}

// KeysPerPage is as many as a member reads in about 10 ms.
const KeysPerPage = 5000

// LastingKeys calls fn with each lasting key, in order, as it was at some moment during the call. It stops at fn's first error.
func (c Catalog) LastingKeys(ctx context.Context, fn func(Change) error) error {
	return eachLasting(func(rest schema.Span) ([]*mvccpb.KeyValue, bool, error) { return c.r.Page(ctx, rest, KeysPerPage) }, fn)
}

// KeysAsOf is LastingKeys for the keys that the mark covers, as they were at a revision. The error may be ErrCompacted.
func (c Catalog) KeysAsOf(ctx context.Context, revision int64, fn func(Change) error) error {
	page := func(rest schema.Span) ([]*mvccpb.KeyValue, bool, error) {
		for {
			kvs, more, err := c.r.PeekAt(ctx, rest, revision, KeysPerPage, math.MaxInt)
			compacted := errors.Is(err, rpctypes.ErrGRPCCompacted)
			if err != nil && !compacted {
				return nil, false, err
			}
			state, err := c.State(ctx) // This also shows that the registry has not been replaced.
			if err != nil || !compacted {
				return kvs, more, err
			}
			if revision < state.Logged || revision >= state.Reached {
				return nil, false, ErrCompacted
			}
			revision = state.Reached // The mark has risen with no segment, so these keys are still the same.
		}
	}
	return eachLasting(page, fn)
}

func eachLasting(page func(rest schema.Span) (kvs []*mvccpb.KeyValue, more bool, err error), fn func(Change) error) error {
	rest := schema.EveryKey
	for {
		kvs, more, err := page(rest)
		if err != nil {
			return err
		}
		for _, row := range kvs {
			key := string(row.Key)
			rest = rest.Beyond(key)
			if !schema.Lasting(key) {
				continue
			}
			change := Change{Key: key, Value: row.Value}
			if key != schema.ClockKey {
				change.Revision = row.ModRevision
			}
			if err := fn(change); err != nil {
				return err
			}
		}
		if !more {
			return nil
		}
	}
}

// Follower is told of the registry's history, in order.
type Follower interface {
	// Changed is called for each change to a lasting key.
	Changed(Change)
	// Claimed is called for each claim.
	Claimed(Claim)
	// WriterIs is called when a writer takes over, shows that it is alive, or leaves. The name is empty in the last case.
	WriterIs(writer string, revision int64)
	// Passed is called from time to time, with the latest revision that has been told of.
	Passed(revision int64)
}

// FollowChanges tells f of everything after a revision, until ctx ends, the history is gone (ErrCompacted)
// or the member that it follows loses touch with the others. It always returns an error.
func (c Catalog) FollowChanges(ctx context.Context, after int64, f Follower) error {
	start, err := c.r.List(ctx, schema.Span{From: schema.IdentityKey})
	if err != nil {
		return err
	}
	if len(start.Rows) == 0 || logmark.IdentityIn(start.Rows[0].Value) != c.r.identity {
		c.r.replace(ErrReplaced)
		return ErrReplaced
	}
	start.revision = after
	skipped, err := c.skippedAt(ctx, after)
	if err != nil {
		return err
	}

	// The clock is written four times a second, and an idle cluster must put nothing in the store. So its latest
	// value is told only along with the next other change, which may hold a time that was read from it.
	read, err := c.r.List(ctx, schema.Span{From: schema.ClockKey})
	if err != nil {
		return err
	}
	var clock *mvccpb.KeyValue
	if len(read.Rows) > 0 {
		clock = read.Rows[0]
	}
	err = c.r.Follow(ctx, schema.EveryKey, start, func(events []*mvccpb.Event) {
		for _, e := range events {
			switch key := string(e.Kv.Key); {
			case key == schema.ClaimKey:
				f.Claimed(Claim{Number: skipped + uint64(e.Kv.Version), Revision: e.Kv.ModRevision, ID: string(e.Kv.Value), skipped: skipped})
			case key == schema.SkippedKey && e.Type == mvccpb.Event_PUT:
				skipped = binary.BigEndian.Uint64(e.Kv.Value)
			case key == schema.WriterKey:
				f.WriterIs(string(e.Kv.Value), e.Kv.ModRevision)
			case key == schema.ClockKey:
				if e.Kv.ModRevision > read.revision {
					clock = e.Kv
				}
			case schema.Lasting(key):
				if clock != nil {
					f.Changed(Change{Key: schema.ClockKey, Value: clock.Value})
					clock = nil
				}
				f.Changed(Change{Key: key, Value: e.Kv.Value, Deleted: e.Type == mvccpb.Event_DELETE, Revision: e.Kv.ModRevision})
			}
		}
		if len(events) > 0 {
			f.Passed(events[len(events)-1].Kv.ModRevision)
		}
	})
	return fmt.Errorf("follow the registry's changes: %w", err)
}
