package registry

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lease"
	"github.com/torpor-dev/torpor/internal/timeline"
	"github.com/torpor-dev/torpor/internal/trust"
)

// Search looks in the store for checkpoints that are newer than the records that backup gives.
type Search func(ctx context.Context, servers []actor.StoreServer, backup func(actor.UID) (actor.Record, bool)) (map[actor.UID]lease.Found, error)

// Restore fills a registry that has no actors or templates from a backup. Every actor counts a
// rollback, to the newest checkpoint that search, if not nil, can find, and its counters leap past any that it
// can have reached since. Clients that were connected get ErrReplaced. See docs/registry.md.
func Restore(ctx context.Context, addrs []string, keys *trust.Keys, file io.ReadSeeker, search Search) (Contents, error) {
	plan, err := planRestore(file, time.Now())
	if err != nil {
		return Contents{}, err
	}
	r, err := connect(ctx, addrs, keys, "", nil, nil)
	if err != nil {
		return Contents{}, err
	}
	defer r.Close()

	var mustBeEmpty []*pb.Compare
	if !strings.HasPrefix(r.identity, restoring) {
		mustBeEmpty = when(empty(prefixed(templatePrefix))) // no actor is without one
	}
	// It spares the store servers that have enrolled afresh, which the backup may not know.
	stores := prefixed(storePrefix)
	wipe := do(delSpan(span{"\x00", identityKey}), delSpan(span{identityKey + "\x00", stores.from}), delSpan(span{stores.to, "\xff"}))
	if err := r.become(ctx, restoring+rand.Text(), mustBeEmpty, wipe); err != nil {
		return Contents{}, err
	}
	if search != nil {
		enrolled, err := r.Stores(ctx)
		if err != nil {
			return Contents{}, err
		}
		for _, s := range enrolled {
			plan.servers[s.Name] = s
		}
		if plan.found, err = search(ctx, slices.Collect(maps.Values(plan.servers)), plan.record); err != nil {
			return Contents{}, err
		}
	}
	if err := plan.pinFound(); err != nil {
		return Contents{}, err
	}
	load := &pb.TxnRequest{}
	size := 0
	flush := func() error {
		_, err := r.txn(ctx, load)
		load, size = &pb.TxnRequest{}, 0
		return err
	}
	add := func(prefix string, kv *mvccpb.KeyValue) error {
		ops, err := plan.restore(prefix, kv)
		if len(ops) > 4 { // a pin of many owners, or a workspace of many labels
			_, err = r.txn(ctx, &pb.TxnRequest{Success: folded(ops)})
			return err
		}
		load.Success, size = append(load.Success, ops...), size+len(kv.Value)
		if err == nil && (len(load.Success) >= 120 || size >= maxBatchBytes) {
			err = flush()
		}
		return err
	}
	if _, err := readBackup(file, add); err != nil {
		return Contents{}, err
	}
	plan.Advanced = len(plan.found)
	for uid := range plan.found {
		if _, known := plan.actors[uid]; !known {
			rec, _ := plan.record(uid)
			plan.Advanced, plan.Found = plan.Advanced-1, append(plan.Found, rec.ID)
			if err := add(recordPrefix, &mvccpb.KeyValue{Key: []byte(recordKey(rec.ID)), Value: encodeRecord(rec, stamp{})}); err != nil {
				return Contents{}, err
			}
		}
	}
	for _, p := range plan.foundPins {
		if err := add(pinPrefix, &mvccpb.KeyValue{Key: []byte(pinKey(p.id)), Value: encodePacks(p.packs)}); err != nil {
			return Contents{}, err
		}
	}
	slices.Sort(plan.Found)
	if err := flush(); err != nil {
		return Contents{}, err
	}
	return plan.Contents, r.become(ctx, rand.Text(), nil, do(put(floorKey, []byte(be64(plan.floor)))))
}

// become changes the registry's identity, which disarms every transaction made for the last one.
func (r *Registry) become(ctx context.Context, identity string, conditions []*pb.Compare, ops []*pb.RequestOp) error {
	resp, err := r.pool.txn(ctx, &pb.TxnRequest{
		Compare: append(conditions, valueIs(identityKey, r.identity)),
		Success: append(ops, put(identityKey, []byte(identity))),
		Failure: do(get(identityKey)),
	})
	switch {
	case err != nil:
		return err
	case resp.Succeeded || string(one(resp, 0).GetValue()) == identity:
		r.identity = identity
		return nil
	case string(one(resp, 0).GetValue()) != r.identity:
		return errors.New("another restore has taken over")
	}
	return errors.New("the registry is not empty: stop its members, move their folders aside, start them again, and then restore")
}

type restorePlan struct {
	Contents
	// floor is the time in microseconds. No counter rises that fast, so it is above all that was given out before,
	// even by an earlier restore of the same backup. It stays exact in a JSON number until the year 2255.
	floor     uint64
	templates map[family]actor.Template
	actors    map[actor.UID]actor.Record
	deleted   map[actor.UID]bool // before the backup; some of their packs are still to go
	servers   map[string]actor.StoreServer
	found     map[actor.UID]lease.Found

	pins      map[actor.PackID]bool
	lenders   map[actor.UID]bool // a pin keeps some of their packs
	foundPins map[actor.UID]pin  // for the forks that were made since the backup
}

// record returns what the backup knows of an actor. For one that was made since, the uid gives away its template.
func (p *restorePlan) record(uid actor.UID) (actor.Record, bool) {
	t, ok := p.templates[familyOf(uid)]
	if rec, known := p.actors[uid]; known {
		return rec, ok && p.hasPin(rec.Origin)
	}
	rec := actor.Record{ID: actor.ID(fmt.Sprintf("found-%x", uid[:ownBytes])), UID: uid, Template: t.Name}
	rec.Origin.Pin = p.foundPins[uid].id
	return rec, ok && uid != t.UID && !p.deleted[uid]
}

// planRestore checks all of a backup, before anything is changed.
func planRestore(file io.ReadSeeker, now time.Time) (*restorePlan, error) {
	p := &restorePlan{floor: uint64(max(0, now.UnixMicro())), templates: map[family]actor.Template{},
		actors: map[actor.UID]actor.Record{}, deleted: map[actor.UID]bool{}, servers: map[string]actor.StoreServer{},
		pins: map[actor.PackID]bool{}, lenders: map[actor.UID]bool{}, foundPins: map[actor.UID]pin{}}
	var highest uint64
	var err error
	p.Taken, err = readBackup(file, func(prefix string, kv *mvccpb.KeyValue) error {
		switch {
		case prefix == templatePrefix:
			t, err := decodeTemplate(kv)
			p.templates[familyOf(t.UID)] = t
			return err
		case prefix == recordPrefix:
			rec, err := decodeRecord(kv)
			highest = max(highest, uint64(rec.Fence), uint64(rec.Epoch), uint64(rec.Seq), rec.Rollbacks)
			p.actors[rec.UID] = rec
			return err
		case prefix == garbagePrefix:
			g, err := decodeGarbage(kv)
			p.deleted[g.Owner] = true // or it has a record
			return err
		case prefix == pinPrefix:
			return p.notePin(kv)
		case prefix == storePrefix:
			s, err := decodeJSON[actor.StoreServer](kv)
			p.servers[s.Name] = s
			return err
		case prefix == floorKey && len(kv.Value) == 8:
			highest = max(highest, binary.BigEndian.Uint64(kv.Value))
		}
		return nil
	})
	maps.DeleteFunc(p.templates, func(_ family, t actor.Template) bool { return !p.hasPin(t.Origin) })
	if err == nil && (now.Before(p.Taken) || p.floor <= highest) {
		err = fmt.Errorf("this machine's clock is behind the backup, which is from %s: set the clock", p.Taken.UTC().Format(time.RFC3339))
	}
	return p, err
}

func (p *restorePlan) restore(prefix string, kv *mvccpb.KeyValue) ([]*pb.RequestOp, error) {
	key := string(kv.Key)
	switch prefix {
	case recordPrefix:
		rec, err := decodeRecord(kv)
		if _, ok := p.record(rec.UID); err != nil || !ok {
			return nil, err
		}
		p.Actors++
		if p.lenders[rec.UID] { // its record may be older than the pin
			rec.Lent = actor.PackID{Owner: rec.UID, Fence: actor.Fence(p.floor)}
		}
		return putActor(timeline.Restored(rec, lease.Restore(rec, p.found[rec.UID], p.floor), time.UnixMicro(int64(p.floor)))), nil
	case templatePrefix:
		t, err := decodeTemplate(kv)
		if err != nil || !p.hasPin(t.Origin) {
			return nil, err
		}
		p.Templates++
		return putTemplate(t), nil
	case pinPrefix:
		return restorePin(kv)
	case entryPrefix, lostPrefix, agendaPrefix:
		var owner actor.UID
		copy(owner[:], key[len(prefix):])
		_, known := p.actors[owner]
		if _, ok := p.record(owner); !ok || !known {
			return nil, nil
		}
		if prefix == agendaPrefix {
			a, err := decodeJSON[agenda](kv)
			// A timer may have been put off since, and then it must not delete the actor.
			for i, t := range a.Timers {
				if t.Do == actor.DoDelete {
					a.Timers[i].Do = actor.DoPause
				}
			}
			return a.writes(owner, ""), err
		}
		// An entry that stayed would count as undone. The ledger has all up to the last request that it holds.
		if held := p.found[owner].Requests; prefix == entryPrefix && len(held) > 0 && key <= entryKey(owner, held[len(held)-1]) {
			return nil, nil
		}
	case workspacePrefix:
		w, err := decodeJSON[Workspace](kv)
		if rec, ok := p.record(w.UID); err != nil || !ok || rec.ID != w.ID {
			return nil, err
		}
		return w.puts(), nil
	case storePrefix:
		return do(nested(setIfAbsent(key, string(kv.Value)))), nil
	case garbagePrefix:
		// Revisions start again, and a new note must not take an old one's key.
		key += "r"
	}
	return do(put(key, kv.Value)), nil
}
