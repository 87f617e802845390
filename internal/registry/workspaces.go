package registry

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/token"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// timeoutTimer names the timer that ends a workspace.
const timeoutTimer = "timeout"

// Workspaces has the calls with which E2B's API keeps its workspaces.
type Workspaces struct{ r *Registry }

// Workspaces returns the calls for workspaces.
func (r *Registry) Workspaces() Workspaces { return Workspaces{r} }

// Workspace is what E2B's API knows of an actor that it made: E2B's SDK calls the two together a sandbox.
// It is kept apart from the actor's record, which every request rewrites.
type Workspace struct {
	// The fields down to Public never change, but that Template and TemplateUID follow the record's.
	ID          actor.ID
	UID         actor.UID
	Template    string
	TemplateUID actor.UID `json:",omitzero"`
	Started     time.Time
	Metadata    map[string]string `json:",omitempty"`
	Env         []byte            `json:",omitempty"` // Env has its environment variables, encrypted.
	Life        time.Duration     // Life is the timeout that it began with.
	Background  bool              `json:",omitempty"` // Background is as in actor.Record.
	AutoPause   bool              `json:",omitempty"` // AutoPause has it paused at Ends, and not deleted.
	FilesOnly   bool              `json:",omitempty"` // FilesOnly has that pause keep no memory.
	AutoResume  bool              `json:",omitempty"` // AutoResume lets a request end a pause.
	HostMask    string            `json:",omitempty"` // HostMask, if it is set, is the Host that its ports see.
	Public      *bool             `json:",omitempty"` // Public, if the user gave it, says whether its ports need no credentials.

	// Ends is when its timeout runs out, by the wall clock of the node that set it, and ServiceEnds is
	// the same on the service clock. It is deleted or paused only when both have passed.
	Ends        time.Time
	ServiceEnds time.Duration `json:",omitempty"`
	// Spared is set by a restore or a rebuild that may have lost a later timeout. It acts as AutoPause until the timeout is next set.
	Spared bool `json:",omitempty"`

	// Paused is set while its user has paused it, which stops its timeout.
	Paused bool `json:",omitempty"`
	// Retention, unless it is zero, is how long a pause may last before it is deleted. See retention.go.
	Retention time.Duration `json:",omitempty"`
	// RetainedFrom is when its user paused it, or set Retention or used its actor during a pause. It is zero while it runs.
	RetainedFrom Moment `json:",omitzero"`
	// DropsMemory is set during such a pause if it was to keep no memory.
	DropsMemory bool `json:",omitempty"`
	// LastPause is a random number from the latest pause that may succeed whatever becomes of those before it.
	LastPause uint64 `json:",omitempty"`
	// Pauses counts the pauses that have ended.
	Pauses uint64 `json:",omitempty"`
	// Told is the highest count of rollbacks that any client has been told of.
	Told uint64 `json:",omitempty"`
	// Clients has the count that each client has been told of, in the order of their numbers. None is above Told.
	Clients []ClientRun `json:"ClientRuns,omitempty"`
	// Links is the same for the URLs that each client has signed. It is empty until one has been told.
	Links []ClientRun `json:",omitempty"`
	// Callers has the latest API keys that connected while they had yet to be told of a rollback.
	Callers []Caller `json:",omitempty"`
	// Connects is the number of the latest client that has connected.
	Connects uint64 `json:",omitempty"`
	// Skipped has the numbers that rebuilds have left to the clients which they may have forgotten, in order.
	Skipped []ClientGap `json:",omitempty"`
	// LastConnect is a random number from the latest connect. Without it, two at once could store the same bytes,
	// and each take the other's write for a copy of its own.
	LastConnect uint64 `json:",omitempty"`
	// Rebooted is the key of the latest reboot that a client asked for, once it has been counted as told.
	Rebooted uint64 `json:",omitempty"`
	// Grants are those of the latest access tokens. Without the cluster's secret they are of no use.
	Grants []token.Grant

	// left is what a timeout that pauses it had left, by either clock, when it was read. It is not stored. See timeouts.go.
	left time.Duration
}

// ClientRun says that the clients from the number From, and up to the next run, have been told of Told rollbacks.
type ClientRun struct{ From, Told uint64 }

// ClientGap is the Count numbers that follow After.
type ClientGap struct{ After, Count uint64 }

// skipClients keeps the numbers of clients that connected after this copy was made from being given out again.
// Those count as told only of what every client has been. It goes by the time, since one backup may be restored twice.
func (w *Workspace) skipClients(now time.Time) {
	if len(w.Clients) == 0 {
		w.Clients = []ClientRun{{Told: w.Told}}
	}
	const leastGap = 1 << 32
	last := max(w.Connects+leastGap, uint64(now.UnixMicro()))
	w.Clients = append(w.Clients, ClientRun{From: w.Connects + 1, Told: w.ToldToAll()})
	w.Skipped = append(w.Skipped, ClientGap{After: w.Connects, Count: last - w.Connects})
	w.Connects = last
}

// ToldToAll returns the count of rollbacks that every client has been told of.
func (w Workspace) ToldToAll() uint64 {
	if len(w.Clients) == 0 {
		return w.Told
	}
	return slices.MinFunc(w.Clients, func(a, b ClientRun) int { return cmp.Compare(a.Told, b.Told) }).Told
}

// Caller says that the clients which connect with an API key count as told of Told rollbacks.
type Caller struct {
	Key  string // Key has the ids of the key's lineage.
	Told uint64
	// Clients has the numbers of the first and the latest that connected after At rollbacks. Once one is told, Told becomes At.
	Clients []uint64
	At      uint64
	Since   time.Time `json:",omitzero"` // Since is when the first of those connected.
}

// IsPaused reports whether the workspace is paused in E2B's sense, by its user or by its timeout. Torpor's own sleep does not change that.
func (w Workspace) IsPaused() bool {
	return w.Paused || w.pausesAtTimeout() && w.left == 0 && !time.Now().Before(w.Ends)
}

func (w Workspace) pausesAtTimeout() bool { return w.AutoPause || w.Spared }

// Moment is one instant, on a node's wall clock and on the service clock.
type Moment struct {
	Wall    time.Time
	Service time.Duration
}

// SetTimeout makes the workspace's timeout run out life after now.
func (w *Workspace) SetTimeout(now Moment, life time.Duration) {
	w.Ends = now.Wall.Add(life)
	w.ServiceEnds = now.Service + life
	w.left = life
	w.RetainedFrom = Moment{}
	w.Spared = false
}

// ExtendTimeout is SetTimeout, but it shortens the timeout on neither clock.
func (w *Workspace) ExtendTimeout(now Moment, life time.Duration) {
	if ends := now.Wall.Add(life); ends.After(w.Ends) {
		w.Ends = ends
		w.Spared = false
	}
	w.RetainedFrom = Moment{} // A node with a faster clock may have taken it for paused.
	w.ServiceEnds = max(w.ServiceEnds, now.Service+life)
}

// timeout returns the timer that goes with w. Its nonce follows from the rest, so that to write it again changes nothing.
func (w Workspace) timeout() actor.Timer {
	nonce := fmt.Sprintf("%s %d", w.Ends.Format(time.RFC3339Nano), w.ServiceEnds)
	t := actor.Timer{Name: timeoutTimer, At: w.Ends, NotBefore: w.ServiceEnds, Do: actor.DoDelete, Nonce: nonce}
	if w.pausesAtTimeout() {
		t.Do = actor.DoPause
	}
	return t
}

func noWorkspace(id actor.ID) error {
	return actor.Errorf(actor.NotFound, "there is no sandbox %.80q: it was killed, or its timeout ran out", id)
}

// Get returns a workspace, and its actor's record. The holder that the record names may be dead.
func (ws Workspaces) Get(ctx context.Context, id actor.ID) (w Workspace, rec actor.Record, err error) {
	resp, err := ws.r.Read(ctx, kv.Get(schema.WorkspaceKey(id)), kv.Get(schema.RecordKey(id)))
	if err != nil {
		return w, rec, err
	}
	if kv.One(resp, 0) == nil || kv.One(resp, 1) == nil {
		return w, rec, noWorkspace(id)
	}
	w, err = ws.decode(ctx, kv.One(resp, 0))
	if err != nil {
		return w, rec, err
	}
	rec, err = decodeRecord(kv.One(resp, 1))
	return w, rec, err
}

// Create makes an actor, its workspace and its timer in one step, unless accept objects to the template.
// accept returns the actor's own limits. Create sets w.UID.
func (ws Workspaces) Create(ctx context.Context, w *Workspace, accept func(actor.Template) (actor.Limits, error)) error {
	with := func(t actor.Template, rec *actor.Record) ([]*pb.RequestOp, error) {
		w.UID = rec.UID
		timers := timerSet{ID: w.ID, Timers: []actor.Timer{w.timeout()}}
		w.setRetention(&timers)
		rec.Background = w.Background
		if w.Background && t.Snapshot { // The snapshot's processes may be in the middle of their work.
			timers.setWake(w.Started)
		}
		ops := append(w.puts(), timers.writes(w.UID, "")...)
		limits, err := accept(t)
		rec.Limits = limits
		return ops, err
	}
	_, created, err := ws.r.Actors().create(ctx, w.ID, w.Template, actor.Labelling{}, with)
	if err == nil && !created {
		return actor.Errorf(actor.Conflict, "actor %q exists", w.ID)
	}
	return err
}

// Add makes a fork that nobody has used yet a workspace, unless it is one. rec is the fork's record.
func (ws Workspaces) Add(ctx context.Context, w Workspace, rec actor.Record) error {
	if rec.Background != w.Background {
		rec.Background = w.Background
		if _, _, err := ws.r.Steps().Apply(ctx, ownership.Step{Record: rec}); err != nil {
			return err
		}
	}
	if _, err := ws.update(ctx, w, true, func(*Workspace) error { return nil }); err != nil {
		return err
	}
	return ws.r.AwaitRecorded(ctx, 0)
}

// Change stores what change makes of the newest version of w, in one step with its timer. So a timeout that it
// puts off deletes nothing, and if the timeout has fired, the error is NotFound. change may be called several times.
func (ws Workspaces) Change(ctx context.Context, w Workspace, change func(*Workspace) error) (Workspace, error) {
	return ws.update(ctx, w, false, change)
}

// update applies change to the stored version of initial. If none is stored and mayAdd is set, it applies change to initial itself.
func (ws Workspaces) update(ctx context.Context, initial Workspace, mayAdd bool, change func(*Workspace) error) (Workspace, error) {
	id := initial.ID
	uid := initial.UID
	var w Workspace
	var sent []byte // sent is the value that the last attempt tried to store.

	reads := kv.Do(kv.Get(schema.WorkspaceKey(id)), kv.Get(schema.TimersKey(uid)), kv.Get(schema.UserKey(uid)))
	resp, err := ws.r.Read(ctx, reads...)
	if err != nil {
		return w, err
	}
	for {
		stored := kv.One(resp, 0)
		storedTimers := kv.One(resp, 1)
		actorExists := kv.One(resp, 2) != nil
		if !actorExists || stored == nil && !mayAdd {
			return w, noWorkspace(id)
		}
		if sent != nil && bytes.Equal(stored.GetValue(), sent) {
			return w, nil // Another copy of our write got there first.
		}

		w = initial
		if stored != nil {
			if w, err = ws.decode(ctx, stored); err != nil {
				return w, err
			}
		}
		timers, err := decodeTimers(id, storedTimers)
		if err != nil {
			return w, err
		}
		before := w
		if err := change(&w); err != nil {
			return w, err
		}
		sent = kv.EncodeJSON(w)
		if bytes.Equal(stored.GetValue(), sent) {
			return w, nil
		}

		ops := kv.Do(kv.Put(schema.WorkspaceKey(id), sent))
		if stored == nil {
			ops = w.puts()
		}
		timeoutChanged := w.Paused != before.Paused || w.timeout().Nonce != before.timeout().Nonce
		pausedEarly := stored != nil && w.wasPausedEarly(timers)
		retentionChanged := w.retention().Nonce != before.retention().Nonce
		if stored == nil || timeoutChanged || retentionChanged || pausedEarly {
			_, hasWork := timers.wakeAt()
			isNew := stored == nil && w.Background
			resumed := pausedEarly || before.IsPaused() && !w.IsPaused()
			wake := isNew || hasWork && resumed
			ops = append(ops, w.replaceTimers(timers, uid, wake)...)
		}
		resp, err = ws.r.Write(ctx, schema.DeletionKey(id), &pb.TxnRequest{
			Compare: kv.When(
				kv.Unchanged(schema.WorkspaceKey(id), stored.GetModRevision()),
				kv.Unchanged(schema.TimersKey(uid), storedTimers.GetModRevision()),
				kv.Present(schema.UserKey(uid)),
			),
			Success: ops,
			Failure: reads,
		})
		if err != nil || resp.Succeeded {
			return w, err
		}
	}
}

// WakeIfRunning has a workspace's actor woken at once, if it has work left and the workspace is not paused.
func (ws Workspaces) WakeIfRunning(ctx context.Context, of Workspace) error {
	reads := kv.Do(kv.Get(schema.WorkspaceKey(of.ID)), kv.Get(schema.TimersKey(of.UID)))
	resp, err := ws.r.Read(ctx, reads...)
	for err == nil {
		stored := kv.One(resp, 0)
		storedTimers := kv.One(resp, 1)
		if stored == nil || storedTimers == nil {
			return nil
		}
		var w Workspace
		if w, err = ws.decode(ctx, stored); err != nil || w.IsPaused() {
			return err
		}
		var timers timerSet
		if timers, err = decodeTimers(of.ID, storedTimers); err != nil {
			return err
		}
		if _, hasWork := timers.wakeAt(); !hasWork {
			return nil
		}
		oldDueKey := timers.dueKey(of.UID)
		timers.setWake(time.Now())
		resp, err = ws.r.Write(ctx, schema.DeletionKey(of.ID), &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.WorkspaceKey(of.ID), stored.ModRevision),
				kv.Unchanged(schema.TimersKey(of.UID), storedTimers.ModRevision)),
			Success: timers.writes(of.UID, oldDueKey),
			Failure: reads,
		})
		if err == nil && resp.Succeeded {
			return nil
		}
	}
	return err
}

// wasPausedEarly reports whether w is running by this node's clock, though its timers show that a node has taken it for paused.
func (w Workspace) wasPausedEarly(timers timerSet) bool {
	if !w.pausesAtTimeout() || w.IsPaused() {
		return false
	}
	timeoutHasFired := !slices.ContainsFunc(timers.Timers, runtimeTimerNamed(timeoutTimer))
	return timeoutHasFired || slices.ContainsFunc(timers.Timers, func(t actor.Timer) bool { return t.Suspended })
}

// replaceTimers returns the operations that bring the timers of actor uid into line with w. If wake is set, the actor is woken at once.
func (w Workspace) replaceTimers(timers timerSet, uid actor.UID, wake bool) []*pb.RequestOp {
	oldDueKey := timers.dueKey(uid)
	if wake {
		timers.setWake(time.Now())
	}
	w.setRetention(&timers)
	timers.remove(runtimeTimerNamed(timeoutTimer))
	if !w.Paused {
		timers.add(w.timeout())
		// This does not ask whether a timeout had paused the sandbox, since the node that suspended them may have had another clock.
		for i := range timers.Timers {
			timers.Timers[i].Suspended = false
		}
	}
	return timers.writes(uid, oldDueKey)
}

// SuspendIfPaused reports whether d is a paused workspace. If so, it keeps t from firing until the pause ends, and ends the claim.
func (ts Timers) SuspendIfPaused(ctx context.Context, d Due, t actor.Timer) (bool, error) {
	reads := kv.Do(kv.Get(schema.WorkspaceKey(d.ID)), kv.Get(schema.TimersKey(d.UID)))
	resp, err := ts.r.Read(ctx, reads...)
	for err == nil {
		stored := kv.One(resp, 0)
		storedTimers := kv.One(resp, 1)
		if stored == nil {
			return false, nil
		}
		var w Workspace
		if w, err = ts.r.Workspaces().decode(ctx, stored); err != nil {
			return false, err
		}
		if !w.IsPaused() {
			return false, nil
		}
		var timers timerSet
		if timers, err = decodeTimers(d.ID, storedTimers); err != nil || storedTimers == nil {
			return true, err
		}
		oldDueKey := timers.dueKey(d.UID)
		if i := slices.IndexFunc(timers.Timers, sameNonce(t)); i >= 0 {
			timers.Timers[i].Suspended = true
		}
		timers.Claimed = time.Time{}
		// The end of a pause frees only the timers that it finds suspended, so the pause must last until this is stored.
		resp, err = ts.r.writeForCall(ctx, schema.DeletionKey(d.ID), &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.WorkspaceKey(d.ID), stored.ModRevision),
				kv.Unchanged(schema.TimersKey(d.UID), storedTimers.ModRevision)),
			Success: timers.writes(d.UID, oldDueKey),
			Failure: reads,
		})
		if err == nil && resp.Succeeded {
			return true, nil
		}
	}
	return false, err
}

// Any reports whether there is a workspace.
func (ws Workspaces) Any(ctx context.Context) (bool, error) {
	kvs, _, err := ws.r.Page(ctx, schema.Prefixed(schema.WorkspacePrefix), 1)
	return len(kvs) > 0, err
}

// puts returns the operations that store a new workspace, and enter it in the index.
func (w Workspace) puts() []*pb.RequestOp {
	ops := kv.Do(kv.Put(schema.WorkspaceKey(w.ID), kv.EncodeJSON(w)))
	for _, key := range w.indexKeys() {
		ops = append(ops, kv.Put(key, nil))
	}
	return ops
}

// dropWorkspace returns what the deletion of an actor must also do, and on what condition.
func (r *Registry) dropWorkspace(ctx context.Context, id actor.ID) (*pb.Compare, []*pb.RequestOp, error) {
	key := schema.WorkspaceKey(id)
	resp, err := r.Read(ctx, kv.Get(key))
	if err != nil || kv.One(resp, 0) == nil {
		return kv.Absent(key), nil, err
	}
	w, err := kv.DecodeJSON[Workspace](kv.One(resp, 0))
	ops := kv.Do(kv.Del(key), kv.DelSpan(toldKeysOf(w.UID)))
	for _, key := range w.indexKeys() {
		ops = append(ops, kv.Del(key))
	}
	return kv.Present(key), ops, err
}

// AwaitChange returns once same is false of an actor's record, or the actor is gone. It is a hint, and may return early.
func (as Actors) AwaitChange(ctx context.Context, id actor.ID, same func(actor.Record) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stillSame := func(row *mvccpb.KeyValue) bool {
		rec, err := decodeRecord(row) // A deletion has no value, and so gives an error.
		return err == nil && same(rec)
	}
	key := schema.Span{From: schema.RecordKey(id)}
	for {
		l, err := as.r.List(ctx, key)
		if err != nil || len(l.Rows) == 0 || !stillSame(l.Rows[0]) {
			return
		}
		as.r.Follow(ctx, key, l, func(events []*mvccpb.Event) {
			if len(events) > 0 && !stillSame(events[len(events)-1].Kv) {
				cancel()
			}
		})
		wait.Sleep(ctx, kv.RetryAfter)
	}
}
