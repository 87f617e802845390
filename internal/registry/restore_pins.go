package registry

import (
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
)

// notePin takes in one of a backup's pins.
func (p *restorePlan) notePin(kv *mvccpb.KeyValue) error {
	pinned, err := decodePin(kv)
	p.pins[pinned.id] = true
	for owner := range pinned.byOwner() {
		p.lenders[owner] = true
		// It is older than the backup, so it was deleted, or it has a record. The search must not bring it back from the packs that it lent.
		p.deleted[owner] = p.deleted[owner] || kv.Version != madeMeanwhile
	}
	return err
}

// hasPin reports false for a fork or a snapshot that was deleted during the backup, and whose pin went too.
func (p *restorePlan) hasPin(o actor.Origin) bool { return o.Pin == actor.PackID{} || p.pins[o.Pin] }

// pinFound gives each fork that was made since the backup a pin of what it still borrows.
func (p *restorePlan) pinFound() error {
	for uid, found := range p.found {
		template := p.templates[familyOf(uid)].UID
		_, known := p.actors[uid]
		if known || !slices.ContainsFunc(found.Borrowed, func(id actor.PackID) bool { return id.Owner != template }) {
			continue
		}
		pinned, err := newPin(found.Root.Pack, found.Borrowed)
		if err != nil {
			return err
		}
		// A pin of that name is of the same checkpoint, and keeps all this and more.
		if p.foundPins[uid] = pinned; p.pins[pinned.id] {
			p.foundPins[uid] = pin{id: pinned.id}
		}
		for owner := range pinned.byOwner() {
			p.lenders[owner] = true
		}
	}
	return nil
}

// restorePin also leaves a note, since the pin's holders may all be missing from the backup.
func restorePin(kv *mvccpb.KeyValue) ([]*pb.RequestOp, error) {
	p, err := decodePin(kv)
	if err != nil || len(p.packs) == 0 {
		return nil, err
	}
	g := actor.Garbage{Owner: p.id.Owner, Unpin: p.id}
	return append(p.puts(), put(garbageKey(g.Owner, 0)+packKey(p.id), encodeGarbage(g))), nil
}
