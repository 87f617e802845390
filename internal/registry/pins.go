package registry

import (
	"context"
	"encoding/binary"
	"iter"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/varint"
)

const (
	// These limits keep a pin, and its removal, within one transaction. maxPinned packs hold 256 GiB.
	maxPinned       = 1 << 16
	maxPinnedOwners = 1000
	// firstLoans is how many of an owner's loans Unpinned tries before it reads them all. It is a judgement.
	firstLoans = 32
)

// A pin keeps every pack of one checkpoint, whoever owns it, while a fork or a snapshot that began there exists.
// It refers to no other pin, so a fork of a fork keeps nothing of its ancestors that its own checkpoint does not name.
type pin struct {
	id    actor.PackID
	packs []actor.PackID // packs is sorted.
}

func newPin(id actor.PackID, packs []actor.PackID) (pin, error) {
	p := pin{id, slices.SortedFunc(slices.Values(packs), actor.PackID.Compare)}
	owners := len(maps.Collect(p.byOwner()))
	if len(packs) > maxPinned || owners > maxPinnedOwners {
		return p, actor.Errorf(actor.TooLarge, "the actor's checkpoint has %d packs, from %d actors: at most %d, from %d, can be shared",
			len(packs), owners, maxPinned, maxPinnedOwners)
	}
	return p, nil
}

// byOwner yields each owner, with its part of the packs.
func (p pin) byOwner() iter.Seq2[actor.UID, []actor.PackID] {
	return func(yield func(actor.UID, []actor.PackID) bool) {
		for start, end := 0, 1; start < len(p.packs); end++ {
			if end < len(p.packs) && p.packs[end].Owner == p.packs[start].Owner {
				continue
			}
			if !yield(p.packs[start].Owner, p.packs[start:end]) {
				return
			}
			start = end
		}
	}
}

// puts returns the operations that store the pin, and a loan for each owner.
func (p pin) puts() []*pb.RequestOp {
	ops := kv.Do(kv.Put(schema.PinKey(p.id), encodePacks(p.packs)))
	for owner, packs := range p.byOwner() {
		ops = append(ops, kv.Put(schema.LoanKey(owner, p.id), encodePacks(packs)))
	}
	return ops
}

func decodePin(row *mvccpb.KeyValue) (p pin, err error) {
	var fence [8]byte
	var n [4]byte
	name := &decoder{*varint.NewReader(row.Key[len(schema.PinPrefix):])}
	name.fill(p.id.Owner[:])
	name.fill(fence[:])
	name.fill(n[:])
	if err := name.finish(row); err != nil {
		return p, err
	}
	p.id.Fence = actor.Fence(binary.BigEndian.Uint64(fence[:]))
	p.id.N = binary.BigEndian.Uint32(n[:])
	p.packs, err = decodePacks(row)
	return p, err
}

// holdPin returns the operations that make a fork or a snapshot a holder of its origin's pin.
func holdPin(o actor.Origin, holder actor.UID) []*pb.RequestOp {
	if o.Pin == (actor.PackID{}) {
		return nil
	}
	return kv.Do(kv.Put(schema.HolderKey(o.Pin, holder), nil))
}

// releasePin undoes holdPin. The same transaction must leave Garbage that names the pin.
func releasePin(o actor.Origin, holder actor.UID) []*pb.RequestOp {
	if o.Pin == (actor.PackID{}) {
		return nil
	}
	return kv.Do(kv.Del(schema.HolderKey(o.Pin, holder)))
}

// Unpin removes a pin unless it has a holder, and leaves Garbage for all its packs, which others may still need.
// The pin goes first: if it stayed until they had been judged, two pins could each spare a pack for the other.
// The error is ErrInUse if the holder is one that will leave no note when it goes.
func (gb Garbage) Unpin(ctx context.Context, id actor.PackID) error {
	for {
		// The transaction checks this too, but would read every holder to do so.
		holders, _, err := gb.r.Page(ctx, schema.HoldersOf(id), 1)
		if err != nil || len(holders) > 0 && len(holders[0].Value) == 0 {
			return err
		}
		if len(holders) > 0 {
			if err := gb.r.Forks().dismissIfOver(ctx, holders[0]); err != nil {
				return err
			}
			continue
		}
		resp, err := gb.r.Read(ctx, kv.Get(schema.PinKey(id)))
		if err != nil || kv.One(resp, 0) == nil {
			return err
		}
		p, err := decodePin(kv.One(resp, 0))
		if err != nil {
			return err
		}
		revision := kv.One(resp, 0).ModRevision
		ops := kv.Do(kv.Del(schema.PinKey(id)))
		for owner, packs := range p.byOwner() {
			g := actor.Garbage{Owner: owner, Packs: packs, Lent: packs[len(packs)-1]}
			ops = append(ops, kv.Del(schema.LoanKey(owner, id)), kv.Put(schema.GarbageKey(owner, revision)+schema.PackKey(id), encodeGarbage(g)))
		}
		resp, err = gb.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.PinKey(id), revision), kv.Empty(schema.HoldersOf(id))),
			Success: kv.Folded(ops),
		})
		if err != nil || resp.Succeeded {
			return err
		}
	}
}

// Pinned returns the packs that a fork's or a snapshot's pin keeps. It returns none if there is no such pin.
func (gb Garbage) Pinned(ctx context.Context, o actor.Origin) ([]actor.PackID, error) {
	if o.Pin == (actor.PackID{}) {
		return nil, nil
	}
	resp, err := gb.r.Read(ctx, kv.Get(schema.PinKey(o.Pin)))
	if err != nil || kv.One(resp, 0) == nil {
		return nil, err
	}
	return decodePacks(kv.One(resp, 0))
}

// Unpinned returns those of owner's packs that, at one moment during the call, no pin kept.
// If owner's head had dropped them before the call, no pin will ever keep them again.
func (gb Garbage) Unpinned(ctx context.Context, owner actor.UID, packs []actor.PackID) ([]actor.PackID, error) {
	free := map[actor.PackID]bool{}
	for _, id := range packs {
		free[id] = true
	}
	spare := func(loans []*mvccpb.KeyValue) error {
		for _, row := range loans {
			kept, err := decodePacks(row)
			if err != nil {
				return err
			}
			for _, id := range kept {
				delete(free, id)
			}
		}
		return nil
	}
	if len(free) == 0 {
		return nil, nil
	}
	// An owner may have a great many pins, and then the first few mostly keep all that is asked about.
	loans, _, err := gb.r.Page(ctx, schema.LoansOf(owner), firstLoans)
	if err == nil {
		err = spare(loans)
	}
	if err != nil || len(free) == 0 {
		return nil, err
	}
	// Only one read can prove a pack free. Between two pages, it could pass from a later pin to an earlier one.
	resp, err := gb.r.Run(ctx, kv.GetSpan(schema.LoansOf(owner)))
	if err == nil {
		err = spare(kv.All(resp, 0))
	}
	if err != nil {
		return nil, err
	}
	return slices.SortedFunc(maps.Keys(free), actor.PackID.Compare), nil
}

// Deleting reports whether the collector has yet to finish with the last head of a deleted owner.
func (gb Garbage) Deleting(ctx context.Context, owner actor.UID) (bool, error) {
	resp, err := gb.r.Read(ctx, kv.Get(schema.DeletedKey(owner)))
	return err == nil && kv.One(resp, 0) != nil, err
}
