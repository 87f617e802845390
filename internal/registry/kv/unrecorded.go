package kv

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The catalog shows that a registry is old only if it has something that the registry lacks. So the members may lose a write
// of this client's that no segment has yet, while the client is frozen or cut off. The revisions then catch up, and the mark
// passes the lost write's revision. Whoever waits for that would confirm a delivery, a commit or a change that is nowhere.
//
// So after losing touch, a client also looks for its latest write. A history that has that write has all the earlier ones.
// If the history has been compacted, the rows that members write as they start still show whether it has parted from the client's.

// errWriteLost means that the registry may not have a write that it had acknowledged to this client.
var errWriteLost = fmt.Errorf("%w. It may have lost this process's last writes, which nobody had been told of", ErrReplaced)

// These are judgements. Together they outlast an election.
const (
	lastingTries = 6
	lastingRetry = 250 * time.Millisecond
)

// ownWrite is a put of a lasting key that this client has made.
type ownWrite struct {
	put      *pb.PutRequest
	revision int64
	// start is the latest start that the member knew of as it answered. It is empty if some member may record no start.
	start string
}

// unrecorded has this client's latest writes, until the catalog is known to have them. Its zero value is ready to use.
type unrecorded struct {
	mu sync.Mutex
	// latest has one for each process of a member, so that a write to an old registry does not take the place of one that it has lost.
	latest map[string]ownWrite
}

// note takes in a transaction that a member's process has answered.
func (u *unrecorded) note(trailer metadata.MD, t *pb.TxnRequest, resp *pb.TxnResponse) {
	put := firstLastingPut(t, resp)
	if put == nil {
		return
	}
	process, start := processIn(trailer), ""
	if actor.WrittenFormat() >= 11 {
		start = strings.Join(trailer[logmark.StartKey], "")
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.latest == nil {
		u.latest = map[string]ownWrite{}
	}
	if revision := resp.Header.Revision; revision > u.latest[process].revision {
		u.latest[process] = ownWrite{put: put, revision: revision, start: start}
	}
}

// firstLastingPut returns the first put that a transaction has made and that a caller may wait for, or nil.
func firstLastingPut(t *pb.TxnRequest, resp *pb.TxnResponse) *pb.PutRequest {
	ops := t.Failure
	if resp.GetSucceeded() {
		ops = t.Success
	}
	for i, answer := range resp.GetResponses() {
		put := ops[i].GetRequestPut()
		if inner := ops[i].GetRequestTxn(); inner != nil {
			put = firstLastingPut(inner, answer.GetResponseTxn())
		}
		if put != nil && schema.Lasting(string(put.Key)) && string(put.Key) != schema.ClockKey {
			return put
		}
	}
	return nil
}

// forgetUpTo drops the writes that a mark covers.
//
// Preconditions: the client has been in touch, or has passed a check, since it saw that mark.
func (u *unrecorded) forgetUpTo(mark int64) {
	u.mu.Lock()
	defer u.mu.Unlock()
	maps.DeleteFunc(u.latest, func(_ string, w ownWrite) bool { return w.revision <= mark })
}

func (u *unrecorded) all() []ownWrite {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.Collect(maps.Values(u.latest))
}

// checkOwnWrites returns errWriteLost unless the registry is known to have all that this client has written.
func (r *Client) checkOwnWrites(ctx context.Context) error {
	for _, w := range r.pool.unrecorded.all() {
		found, err := r.hasWrite(ctx, w)
		if err == nil && !found {
			found, err = r.hasHistoryOf(ctx, w)
		}
		if err != nil {
			return err
		}
		if !found {
			// The history may be too short to show the write. All are there if the members have not all restarted.
			return r.awaitLastingMember(ctx)
		}
	}
	return nil
}

// hasHistoryOf reports whether the registry has the start that came before a write, and no other until that write's revision.
// A history that had parted in between would have begun with a start of its own.
func (r *Client) hasHistoryOf(ctx context.Context, w ownWrite) (bool, error) {
	if w.start == "" {
		return false, nil
	}
	resp, err := r.Run(ctx, GetSpan(schema.Prefixed(schema.MemberStartPrefix)))
	if err != nil || resp.Header.Revision < w.revision {
		return false, err
	}
	rows := All(resp, 0)
	var since int64
	if w.start != logmark.NoStart {
		i := slices.IndexFunc(rows, func(row *mvccpb.KeyValue) bool { return string(row.Key) == schema.MemberStartPrefix+w.start })
		if i < 0 {
			return false, nil
		}
		since = rows[i].CreateRevision
	}
	isBetween := func(row *mvccpb.KeyValue) bool { return since < row.CreateRevision && row.CreateRevision <= w.revision }
	return !slices.ContainsFunc(rows, isBetween), nil
}

// awaitLastingMember returns nil once a member is seen to have lasted. The error is errWriteLost if only others answer, several times.
// An election, or a busy machine, is therefore not taken for a restart.
func (r *Client) awaitLastingMember(ctx context.Context) error {
	for refusals := 0; refusals < lastingTries; {
		answered := false
		for process := range r.askMembers(ctx) {
			if r.pool.contact.wasChecked(process) {
				return nil
			}
			answered = true
		}
		if answered {
			refusals++
		}
		if err := wait.Sleep(ctx, lastingRetry); err != nil {
			return err
		}
	}
	return errWriteLost
}

// hasWrite reports whether the registry shows a write, now or in the history that it has kept.
func (r *Client) hasWrite(ctx context.Context, w ownWrite) (bool, error) {
	op := Get(string(w.put.Key))
	resp, err := r.Run(ctx, op)
	if err == nil && resp.Header.Revision > w.revision && One(resp, 0).GetModRevision() != w.revision {
		op = Get(string(w.put.Key))
		op.GetRequestRange().Revision = w.revision
		resp, err = r.Run(ctx, op)
	}
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	stored := One(resp, 0)
	return stored.GetModRevision() == w.revision && (w.put.IgnoreValue || bytes.Equal(stored.Value, w.put.Value)), nil
}
