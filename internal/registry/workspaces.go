package registry

import (
	"bytes"
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/token"
)

// timeoutTimer names the timer that ends a workspace.
const timeoutTimer = "timeout"

// Workspaces has the calls with which E2B's API keeps its workspaces.
type Workspaces struct{ r *Registry }

// Workspaces returns the calls for workspaces.
func (r *Registry) Workspaces() Workspaces { return Workspaces{r} }

// Workspace is what E2B's API knows of an actor that it made. It is kept apart from the record, which every request rewrites.
type Workspace struct {
	// These never change.
	ID         actor.ID
	UID        actor.UID
	Template   string
	Started    time.Time
	Metadata   map[string]string `json:",omitempty"`
	Env        []byte            `json:",omitempty"` // its variables, sealed
	Life       time.Duration     // the timeout that it began with
	AutoPause  bool              `json:",omitempty"` // at Ends it is paused, not deleted
	FilesOnly  bool              `json:",omitempty"` // that pause keeps no memory
	AutoResume bool              `json:",omitempty"`
	Public     *bool             `json:",omitempty"` // whether its ports need no credentials, if the user said

	// Ends is when its timeout runs out, by the wall clock of the node that set it, and ServiceEnds is
	// the same on the service clock. It is deleted only when both have passed.
	Ends        time.Time
	ServiceEnds time.Duration `json:",omitempty"`

	Paused bool `json:",omitempty"` // by its user, which stops its timeout
	// Told is the count of rollbacks that a client has been told of.
	Told uint64 `json:",omitempty"`
	// Grants are those of the latest access tokens. Without the cluster's secret they are of no use.
	Grants []token.Grant
}

// Moment is one instant, on a node's wall clock and on the service clock.
type Moment struct {
	Wall    time.Time
	Service time.Duration
}

// SetTimeout makes the workspace's timeout run out life after now.
func (w *Workspace) SetTimeout(now Moment, life time.Duration) {
	w.Ends = now.Wall.Add(life)
	w.ServiceEnds = now.Service + life
}

// ExtendTimeout is SetTimeout, but it shortens the timeout on neither clock.
func (w *Workspace) ExtendTimeout(now Moment, life time.Duration) {
	if ends := now.Wall.Add(life); ends.After(w.Ends) {
		w.Ends = ends
	}
	w.ServiceEnds = max(w.ServiceEnds, now.Service+life)
}

// timeout returns the timer that goes with w. Its nonce follows from the rest, so that to write it again changes nothing.
func (w Workspace) timeout() actor.Timer {
	nonce := fmt.Sprintf("%s %d", w.Ends.Format(time.RFC3339Nano), w.ServiceEnds)
	t := actor.Timer{Name: timeoutTimer, At: w.Ends, NotBefore: w.ServiceEnds, Do: actor.DoDelete, Nonce: nonce}
	if w.AutoPause {
		t.Do = actor.DoPause
	}
	return t
}

func noWorkspace(id actor.ID) error {
	return actor.Errorf(actor.NotFound, "there is no sandbox %.80q: it was killed, or its timeout ran out", id)
}

// Get returns one, and its actor's record. The holder that the record names may be dead.
func (ws Workspaces) Get(ctx context.Context, id actor.ID) (w Workspace, rec actor.Record, err error) {
	resp, err := ws.r.read(ctx, get(workspaceKey(id)), get(recordKey(id)))
	if err != nil {
		return w, rec, err
	}
	if one(resp, 0) == nil || one(resp, 1) == nil {
		return w, rec, noWorkspace(id)
	}
	if w, err = decodeJSON[Workspace](one(resp, 0)); err == nil {
		rec, err = decodeRecord(one(resp, 1))
	}
	return w, rec, err
}

// Create makes an actor, its workspace and its timer in one step, unless accept objects to the template. It sets w.UID.
func (ws Workspaces) Create(ctx context.Context, w *Workspace, accept func(actor.Template) error) error {
	_, created, err := ws.r.create(ctx, w.ID, w.Template, func(t actor.Template, rec *actor.Record) ([]*pb.RequestOp, error) {
		w.UID = rec.UID
		return append(w.puts(), agenda{ID: w.ID, Timers: []actor.Timer{w.timeout()}}.writes(w.UID, "")...), accept(t)
	})
	if err == nil && !created {
		return actor.Errorf(actor.Conflict, "actor %q exists", w.ID)
	}
	return err
}

// Add makes the actor of w.UID a workspace, unless it is one.
func (ws Workspaces) Add(ctx context.Context, w Workspace) error {
	if _, err := ws.update(ctx, w, true, func(*Workspace) error { return nil }); err != nil {
		return err
	}
	return ws.r.AwaitRecorded(ctx, 0)
}

// Change stores what change makes of the newest version of w, in one step with its timer. So a timeout
// that it puts off deletes nothing, and one that has fired is NotFound. change may be called several times.
func (ws Workspaces) Change(ctx context.Context, w Workspace, change func(*Workspace) error) (Workspace, error) {
	return ws.update(ctx, w, false, change)
}

func (ws Workspaces) update(ctx context.Context, first Workspace, add bool, change func(*Workspace) error) (w Workspace, err error) {
	id, uid := first.ID, first.UID
	look := do(get(workspaceKey(id)), get(agendaKey(uid)), get(userKey(uid)))
	resp, err := ws.r.read(ctx, look...)
	for sent := []byte(nil); err == nil; {
		stored, timers := one(resp, 0), one(resp, 1)
		if one(resp, 2) == nil || stored == nil && !add {
			return w, noWorkspace(id)
		}
		if sent != nil && bytes.Equal(stored.GetValue(), sent) { // another copy of our write got there first
			return w, nil
		}
		a := agenda{ID: id}
		if w = first; stored != nil {
			w, err = decodeJSON[Workspace](stored)
		}
		if err == nil && timers != nil {
			a, err = decodeJSON[agenda](timers)
		}
		if err != nil {
			break
		}
		before, due := w, a.dueKey(uid)
		if err = change(&w); err != nil {
			break
		}
		if sent = encodeJSON(w); bytes.Equal(stored.GetValue(), sent) {
			break
		}
		ops := do(put(workspaceKey(id), sent))
		if stored == nil {
			ops = w.puts()
		}
		if stored == nil || w.Paused != before.Paused || w.timeout().Nonce != before.timeout().Nonce {
			if a.remove(runtimes(timeoutTimer)); !w.Paused {
				a.add(w.timeout())
			}
			ops = append(ops, a.writes(uid, due)...)
		}
		resp, err = ws.r.write(ctx, deletionKey(id), &pb.TxnRequest{Success: ops, Failure: look, Compare: when(
			unchanged(workspaceKey(id), stored.GetModRevision()), unchanged(agendaKey(uid), timers.GetModRevision()), present(userKey(uid)))})
		if err == nil && resp.Succeeded {
			break
		}
	}
	return w, err
}

// puts stores a new workspace, and lists it.
func (w Workspace) puts() []*pb.RequestOp {
	ops := do(put(workspaceKey(w.ID), encodeJSON(w)))
	for _, key := range w.indexKeys() {
		ops = append(ops, put(key, nil))
	}
	return ops
}

// dropWorkspace returns what the deletion of an actor must also do, and on what condition.
func (r *Registry) dropWorkspace(ctx context.Context, id actor.ID) (*pb.Compare, []*pb.RequestOp, error) {
	key := workspaceKey(id)
	resp, err := r.read(ctx, get(key))
	if err != nil || one(resp, 0) == nil {
		return absent(key), nil, err
	}
	w, err := decodeJSON[Workspace](one(resp, 0))
	ops := do(del(key))
	for _, key := range w.indexKeys() {
		ops = append(ops, del(key))
	}
	return present(key), ops, err
}

// AwaitRequest returns once an actor has got a request after seq, or is gone. It is a hint, and may return early.
func (r *Registry) AwaitRequest(ctx context.Context, id actor.ID, seq actor.Seq) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	same := func(kv *mvccpb.KeyValue) bool {
		rec, err := decodeRecord(kv) // a deletion has no value
		return err == nil && rec.Seq == seq
	}
	key := span{from: recordKey(id)}
	for {
		l, err := r.list(ctx, key)
		if err != nil || len(l.kvs) == 0 || !same(l.kvs[0]) {
			return
		}
		r.follow(ctx, key, l, func(events []*mvccpb.Event) {
			if len(events) > 0 && !same(events[len(events)-1].Kv) {
				cancel()
			}
		})
		sleep(ctx, retryAfter)
	}
}
