package registry

import (
	"bytes"
	"context"
	"crypto/rand"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// ColdPlace returns where the cold tier is.
func (r *Registry) ColdPlace(ctx context.Context) (actor.ColdPlace, error) {
	resp, err := r.Read(ctx, kv.Get(schema.ColdPlaceKey))
	if err != nil || kv.One(resp, 0) == nil {
		return actor.ColdPlace{}, err
	}
	return kv.DecodeJSON[actor.ColdPlace](kv.One(resp, 0))
}

// Cooling has the calls that find cold actors, and move them.
type Cooling struct{ r *Registry }

// Cooling returns those calls.
func (r *Registry) Cooling() Cooling { return Cooling{r} }

// AgreeOnPlace is Registry.ColdPlace, but first draws the name of the folder if nobody has.
func (c Cooling) AgreeOnPlace(ctx context.Context) (actor.ColdPlace, error) {
	floor, err := c.r.Read(ctx, kv.Get(schema.FloorKey))
	if err != nil {
		return actor.ColdPlace{}, err
	}
	proposal := actor.ColdPlace{Folder: strings.ToLower(rand.Text()), FirstFence: decodeFloor(kv.One(floor, 0))}
	resp, err := c.r.Txn(ctx, kv.SetIfAbsent(schema.ColdPlaceKey, string(kv.EncodeJSON(proposal))))
	if err != nil {
		return actor.ColdPlace{}, err
	}
	return kv.DecodeJSON[actor.ColdPlace](kv.One(resp, len(resp.Responses)-1))
}

// SetPlace records the URL at which the agreed folder has been found.
func (c Cooling) SetPlace(ctx context.Context, place actor.ColdPlace) error {
	_, err := c.r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Put(schema.ColdPlaceKey, kv.EncodeJSON(place)))})
	return err
}

// Cursor says how far the nodes have come in their pass over all the records.
type Cursor struct {
	// After is the last actor that a node has taken on. It is empty between two passes.
	After actor.ID
	// Ended is when the last pass did.
	Ended time.Time

	revision int64
}

// Cursor reads the cursor.
func (c Cooling) Cursor(ctx context.Context) (Cursor, error) {
	resp, err := c.r.Read(ctx, kv.Get(schema.ColdCursorKey))
	if err != nil || kv.One(resp, 0) == nil {
		return Cursor{}, err
	}
	cursor, err := kv.DecodeJSON[Cursor](kv.One(resp, 0))
	cursor.revision = kv.One(resp, 0).ModRevision
	return cursor, err
}

// Advance stores a cursor that the caller has read and changed. It reports false if another node was first.
func (c Cooling) Advance(ctx context.Context, to Cursor) (bool, error) {
	resp, err := c.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(schema.ColdCursorKey, to.revision)),
		Success: kv.Do(kv.Put(schema.ColdCursorKey, kv.EncodeJSON(to))),
	})
	return resp.GetSucceeded(), err
}

// Move announces the packs that a node is about to write for an actor that it does not hold. It ends in exactly one of
// two transactions: one makes those packs the head, and the other makes them garbage.
type Move struct {
	First actor.PackID
	By    actor.Holder
	// Revision is the registry's revision at which the move began.
	Revision int64 `json:"-"`
}

func (m Move) key() string { return schema.MovePrefix + string(m.First.Owner[:]) }

// Begin announces a move. The error is actor.ErrFenced if the record has changed, or the actor has another move.
func (c Cooling) Begin(ctx context.Context, rec actor.Record, m Move) (Move, error) {
	value := kv.EncodeJSON(m)
	txn := kv.SetIfAbsent(m.key(), string(value))
	txn.Compare = append(txn.Compare, kv.Unchanged(schema.RecordKey(rec.ID), rec.Revision))
	resp, err := c.r.Txn(ctx, txn)
	if err != nil {
		return Move{}, err
	}
	stored := kv.One(resp, len(resp.Responses)-1)
	if !bytes.Equal(stored.GetValue(), value) {
		return Move{}, actor.ErrFenced
	}
	m.Revision = stored.ModRevision
	return m, nil
}

// Commit ends a move with a step from ownership.Move. The error is actor.ErrFenced if the record has moved on
// (perhaps after the step happened), or if the move has been given up.
func (c Cooling) Commit(ctx context.Context, m Move, s ownership.Step) error {
	value := encodeRecord(s.Record, stampOf(s))
	txn := stepTxn(s, value, LogKey{})
	txn.Compare = append(txn.Compare, kv.Unchanged(m.key(), m.Revision))
	txn.Success = append(txn.Success, kv.Del(m.key()))
	resp, err := c.r.Txn(ctx, txn)
	if err == nil && !resp.Succeeded && !bytes.Equal(kv.One(resp, 0).GetValue(), value) {
		return actor.ErrFenced
	}
	return err
}

// GiveUp leaves a move's packs to the collector. It does nothing if the move has ended, so it is safe after a Commit that is in doubt.
func (c Cooling) GiveUp(ctx context.Context, m Move) error {
	// A rebuild may give a move the revision of its actor's record, and the two must not share the key of a note.
	noteKey := schema.GarbageKey(m.First.Owner, m.Revision) + "move"
	_, err := c.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(m.key(), m.Revision)),
		Success: kv.Do(kv.Del(m.key()), kv.Put(noteKey, encodeGarbage(actor.Garbage{Owner: m.First.Owner, Orphans: m.First}))),
	})
	return err
}

// Moves returns the moves in progress. A node makes one at a time.
func (c Cooling) Moves(ctx context.Context) ([]Move, error) {
	resp, err := c.r.Run(ctx, kv.GetSpan(schema.Prefixed(schema.MovePrefix)))
	if err != nil {
		return nil, err
	}
	moves, err := kv.DecodeAll(kv.All(resp, 0), kv.DecodeJSON[Move])
	for i := range moves {
		moves[i].Revision = kv.All(resp, 0)[i].ModRevision
	}
	return moves, err
}
