package registry

import (
	"cmp"
	"context"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// retentionTimer names the timer that deletes a workspace which has been paused for its Retention.
// Nothing is written when a timeout pauses a workspace, so that timer is set along with such a timeout.
const retentionTimer = "retention"

// Expires returns when the workspace is deleted if its pause lasts, which may be the one that its timeout will bring.
func (w Workspace) Expires() (at Moment, ok bool) {
	from := w.RetainedFrom
	if from.Wall.IsZero() && w.AutoPause {
		from = Moment{w.Ends, w.ServiceEnds}
	}
	if w.Retention == 0 || from.Wall.IsZero() {
		return at, false
	}
	return Moment{from.Wall.Add(w.Retention), from.Service + w.Retention}, true
}

// retention returns the timer for Expires, or the zero timer. Its nonce is like that of the timeout's.
func (w Workspace) retention() actor.Timer {
	at, ok := w.Expires()
	if !ok {
		return actor.Timer{}
	}
	nonce := fmt.Sprintf("retention %s %d", at.Wall.Format(time.RFC3339Nano), at.Service)
	return actor.Timer{Name: retentionTimer, At: at.Wall, NotBefore: at.Service, Do: actor.DoDelete, Nonce: nonce}
}

// setRetention brings the timer of the retention into line with w.
func (w Workspace) setRetention(timers *timerSet) {
	timers.remove(runtimeTimerNamed(retentionTimer))
	if t := w.retention(); t.Nonce != "" {
		timers.add(t)
	}
}

// retainIfUsed returns ErrNotDue if Torpor's own API has run a paused workspace's actor since the count of its retention began.
// The count then begins again at that use. Unlike Change, this does not have a timeout pause the actor once more.
func (ws Workspaces) retainIfUsed(ctx context.Context, rec actor.Record) error {
	key := schema.WorkspaceKey(rec.ID)
	resp, err := ws.r.Read(ctx, kv.Get(key), kv.Get(schema.TimersKey(rec.UID)))
	if err != nil {
		return err
	}
	stored, storedTimers := kv.One(resp, 0), kv.One(resp, 1)
	if stored == nil || storedTimers == nil {
		return nil // The deletion compares both.
	}
	w, workspaceErr := kv.DecodeJSON[Workspace](stored)
	timers, timersErr := decodeTimers(rec.ID, storedTimers)
	if err := cmp.Or(workspaceErr, timersErr); err != nil {
		return err
	}
	used := actor.DateOf(rec.Usage.LastUse)
	if rec.Held() { // The date of use is stored only with a checkpoint.
		used = time.Now()
	}
	expires, ok := w.Expires()
	later := used.Add(w.Retention).Sub(expires.Wall)
	if !ok || later <= 0 {
		return nil
	}
	w.RetainedFrom = Moment{used, expires.Service - w.Retention + later} // The service clock had come no further by then.
	oldDueKey := timers.dueKey(rec.UID)
	w.setRetention(&timers)
	timers.Claimed = time.Time{}
	_, err = ws.r.Write(ctx, schema.DeletionKey(rec.ID), &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(key, stored.ModRevision), kv.Unchanged(schema.TimersKey(rec.UID), storedTimers.ModRevision)),
		Success: append(timers.writes(rec.UID, oldDueKey), kv.Put(key, kv.EncodeJSON(w))),
	})
	return cmp.Or(err, ErrNotDue)
}
