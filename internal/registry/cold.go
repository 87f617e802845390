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
)

// These keys are for actors that have gone cold. A copy of a cluster must have none of them, or it would share the bucket.
const (
	coldPrefix    = "ct/"
	coldPlaceKey  = coldPrefix + "place"  // → actor.ColdPlace
	coldCursorKey = coldPrefix + "cursor" // → Cursor; the catalog does not keep it
	movePrefix    = coldPrefix + "move/"  // UID → the Move of that actor that is in progress
)

// ColdPlace returns where the cold tier is.
func (r *Registry) ColdPlace(ctx context.Context) (actor.ColdPlace, error) {
	resp, err := r.read(ctx, get(coldPlaceKey))
	if err != nil || one(resp, 0) == nil {
		return actor.ColdPlace{}, err
	}
	return decodeJSON[actor.ColdPlace](one(resp, 0))
}

// Cooling has the calls that find cold actors, and move them.
type Cooling struct{ r *Registry }

// Cooling returns those calls.
func (r *Registry) Cooling() Cooling { return Cooling{r} }

// AgreeOnPlace is Registry.ColdPlace, but first draws the name of the folder if nobody has.
func (c Cooling) AgreeOnPlace(ctx context.Context) (actor.ColdPlace, error) {
	floor, err := c.r.read(ctx, get(floorKey))
	if err != nil {
		return actor.ColdPlace{}, err
	}
	proposal := actor.ColdPlace{Folder: strings.ToLower(rand.Text()), FirstFence: decodeFloor(one(floor, 0))}
	resp, err := c.r.txn(ctx, setIfAbsent(coldPlaceKey, string(encodeJSON(proposal))))
	if err != nil {
		return actor.ColdPlace{}, err
	}
	return decodeJSON[actor.ColdPlace](one(resp, len(resp.Responses)-1))
}

// SetPlace records the URL at which the agreed folder has been found.
func (c Cooling) SetPlace(ctx context.Context, place actor.ColdPlace) error {
	_, err := c.r.txn(ctx, &pb.TxnRequest{Success: do(put(coldPlaceKey, encodeJSON(place)))})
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
	resp, err := c.r.read(ctx, get(coldCursorKey))
	if err != nil || one(resp, 0) == nil {
		return Cursor{}, err
	}
	cursor, err := decodeJSON[Cursor](one(resp, 0))
	cursor.revision = one(resp, 0).ModRevision
	return cursor, err
}

// Advance stores a cursor that the caller has read and changed. It reports false if another node was first.
func (c Cooling) Advance(ctx context.Context, to Cursor) (bool, error) {
	resp, err := c.r.txn(ctx, &pb.TxnRequest{
		Compare: when(unchanged(coldCursorKey, to.revision)),
		Success: do(put(coldCursorKey, encodeJSON(to))),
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

func (m Move) key() string { return movePrefix + string(m.First.Owner[:]) }

// Begin announces a move. The error is actor.ErrFenced if the record has changed, or the actor has another move.
func (c Cooling) Begin(ctx context.Context, rec actor.Record, m Move) (Move, error) {
	value := encodeJSON(m)
	txn := setIfAbsent(m.key(), string(value))
	txn.Compare = append(txn.Compare, unchanged(recordKey(rec.ID), rec.Revision))
	resp, err := c.r.txn(ctx, txn)
	if err != nil {
		return Move{}, err
	}
	stored := one(resp, len(resp.Responses)-1)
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
	txn.Compare = append(txn.Compare, unchanged(m.key(), m.Revision))
	txn.Success = append(txn.Success, del(m.key()))
	resp, err := c.r.txn(ctx, txn)
	if err == nil && !resp.Succeeded && !bytes.Equal(one(resp, 0).GetValue(), value) {
		return actor.ErrFenced
	}
	return err
}

// GiveUp leaves a move's packs to the collector. It does nothing if the move has ended, so it is safe after a Commit that is in doubt.
func (c Cooling) GiveUp(ctx context.Context, m Move) error {
	// A rebuild may give a move the revision of its actor's record, and the two must not share the key of a note.
	noteKey := garbageKey(m.First.Owner, m.Revision) + "move"
	_, err := c.r.txn(ctx, &pb.TxnRequest{
		Compare: when(unchanged(m.key(), m.Revision)),
		Success: do(del(m.key()), put(noteKey, encodeGarbage(actor.Garbage{Owner: m.First.Owner, Orphans: m.First}))),
	})
	return err
}

// Moves returns the moves in progress. A node makes one at a time.
func (c Cooling) Moves(ctx context.Context) ([]Move, error) {
	resp, err := c.r.run(ctx, getSpan(prefixed(movePrefix)))
	if err != nil {
		return nil, err
	}
	moves, err := decodeAll(all(resp, 0), decodeJSON[Move])
	for i := range moves {
		moves[i].Revision = all(resp, 0)[i].ModRevision
	}
	return moves, err
}
