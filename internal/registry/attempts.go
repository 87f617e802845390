package registry

import (
	"cmp"
	"context"
	"crypto/sha256"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A call of E2B's API that has an idempotency key leaves a row, which lasts for one or two days of the service clock.
// The rows are spread over 256 shards, and each new row deletes the old ones of its shard. So no sweep is needed, and no deletion is large.
const (
	attemptDay = 24 * time.Hour
	// attemptsPerShard bounds one owner's rows of a day to about 100,000, which take about 25 MB.
	attemptsPerShard = 400
)

// Attempt is the one attempt at a call that its idempotency key allows.
type Attempt struct {
	// Digest stands for the request, and Seed is a random text from which the ids of all that it makes follow.
	Digest []byte
	Seed   string
	Began  time.Time
	// Neither Succeeded nor Unknown is set while it runs, or if its router has died.
	Succeeded bool `json:",omitempty"`
	Unknown   bool `json:",omitempty"`

	row      string
	revision int64
}

// BeginAttempt stores a, unless the owner has used the key. It returns the attempt that has the key.
// If bounded is set, it refuses an owner that has used too many keys.
func (ws Workspaces) BeginAttempt(ctx context.Context, owner, key string, bounded bool, a Attempt) (Attempt, error) {
	served, err := ws.r.ServiceClock().Now(ctx)
	if err != nil {
		return a, err
	}
	ownerSum := sha256.Sum256([]byte(owner))
	keySum := sha256.Sum256(append(ownerSum[:], key...))
	shard := schema.AttemptPrefix + string(keySum[:1])
	today := uint64(served/attemptDay) + 1
	rowsOf := func(day uint64) string { return shard + schema.BigEndian(day) + string(ownerSum[:8]) }
	rowOf := func(day uint64) string { return rowsOf(day) + string(keySum[:16]) }

	txn := new(pb.TxnRequest)
	for day := today - 1; day <= today+1; day++ { // Another router may have read the clock after midnight.
		txn.Compare = append(txn.Compare, kv.Absent(rowOf(day)))
		txn.Failure = append(txn.Failure, kv.Get(rowOf(day)))
	}
	isFull := false
	if bounded {
		if _, isFull, err = ws.r.Page(ctx, schema.Prefixed(rowsOf(today)), attemptsPerShard); err != nil {
			return a, err
		}
	}
	if !isFull {
		txn.Success = kv.Do(kv.Put(rowOf(today), kv.EncodeJSON(a)), kv.Get(rowOf(today)), kv.DelSpan(schema.Span{
			From: shard,
			To:   shard + schema.BigEndian(today-1),
		}))
	}
	resp, err := ws.r.Write(ctx, shard, txn)
	if err != nil {
		return a, err
	}
	if resp.Succeeded && isFull {
		return a, actor.Errorf(actor.Overloaded, "this API key's owner has used about 100,000 idempotency keys today: call without one")
	}
	row := kv.One(resp, 1)
	if !resp.Succeeded {
		row = cmp.Or(kv.One(resp, 0), row, kv.One(resp, 2))
	}
	a, err = kv.DecodeJSON[Attempt](row)
	a.row, a.revision = string(row.Key), row.ModRevision
	return a, err
}

// EndAttempt records the outcome of an attempt that BeginAttempt has stored. If it has none, it has made nothing, and its key is freed.
func (ws Workspaces) EndAttempt(ctx context.Context, a Attempt) error {
	end := kv.Del(a.row)
	if a.Succeeded || a.Unknown {
		end = kv.Put(a.row, kv.EncodeJSON(a))
	}
	shard := a.row[:len(schema.AttemptPrefix)+1]
	_, err := ws.r.Write(ctx, shard, &pb.TxnRequest{Compare: kv.When(kv.Unchanged(a.row, a.revision)), Success: kv.Do(end)})
	return err
}
