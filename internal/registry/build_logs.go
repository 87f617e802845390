package registry

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A build that runs on a node has a log in the registry, so that any router can tell how it goes. The log is a list of entries that
// only their writer understands. Each is written once, so a late copy of a write does no harm. The catalog does not keep logs.

// buildLogLife is how long a log is kept, from its start. It is longer than any step may take.
const buildLogLife = 24 * time.Hour

// buildLogID begins with the time, so that the old logs are one range of keys.
func buildLogID(began time.Time, nonce []byte) string {
	return fmt.Sprintf("%010x%x", began.Unix(), nonce)
}

func buildLogOf(id string) schema.Span { return schema.Prefixed(schema.BuildLogPrefix + id + "\x00") }

// BeginLog returns the id of a new log, and deletes the old ones.
func (tb TemplateBuilds) BeginLog(ctx context.Context, first []byte, now time.Time) (id string, _ error) {
	if err := tb.r.CheckRoom(); err != nil {
		return "", err
	}
	var nonce [11]byte
	rand.Read(nonce[:])
	id = buildLogID(now, nonce[:])
	old := schema.Span{From: schema.BuildLogPrefix, To: schema.BuildLogPrefix + buildLogID(now.Add(-buildLogLife), nil)}
	_, err := tb.r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.DelSpan(old), kv.Put(buildLogOf(id).From+schema.BigEndian(0), first))})
	return id, err
}

// AddToLog writes entry number n. It is Conflict if the log has another of that number.
func (tb TemplateBuilds) AddToLog(ctx context.Context, id string, n int, entry []byte) error {
	resp, err := tb.r.Txn(ctx, kv.SetIfAbsent(buildLogOf(id).From+schema.BigEndian(uint64(n)), string(entry)))
	if err == nil && !resp.Succeeded && !bytes.Equal(kv.One(resp, 0).GetValue(), entry) {
		return actor.Errorf(actor.Conflict, "the build has been started already")
	}
	return err
}

// Log returns a log's entries.
func (tb TemplateBuilds) Log(ctx context.Context, id string) ([][]byte, error) {
	resp, err := tb.r.Read(ctx, kv.GetSpan(buildLogOf(id)))
	if err != nil {
		return nil, err
	}
	if len(kv.All(resp, 0)) == 0 {
		return nil, actor.Errorf(actor.NotFound, "there is no build %.80q: a build is remembered for a day", id)
	}
	return kv.DecodeAll(kv.All(resp, 0), func(row *mvccpb.KeyValue) ([]byte, error) { return row.Value, nil })
}

// A BuildFate is what the registry knows of a build without its log.
type BuildFate int

// These are the fates.
const (
	BuildGoesOn    BuildFate = iota // Its node has a lease, and will end the log.
	BuildPublished                  // It had published its templates when its node was lost.
	BuildGivenUp                    // It has published nothing, and never will.
)

// These two keys decide a build's fate, and exclude each other. They go with its log.
func publishedKey(id string) string { return schema.BuildLogPrefix + id + "\x01published" }
func givenUpKey(id string) string   { return schema.BuildLogPrefix + id + "\x01given-up" }

// Settle returns the fate of a build that node runs. If that node has no lease, it gives the build up, unless that is too late.
// The node may only have stalled, so nobody may be told of a failure before this.
func (tb TemplateBuilds) Settle(ctx context.Context, id string, node actor.Holder) (BuildFate, error) {
	resp, err := tb.r.Read(ctx, kv.Get(givenUpKey(id)), kv.Get(schema.NodeKey(node)))
	if err != nil || kv.One(resp, 0) == nil && kv.One(resp, 1) != nil {
		return BuildGoesOn, err
	}
	resp, err = tb.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Absent(publishedKey(id))), Success: kv.Do(kv.Put(givenUpKey(id), nil))})
	switch {
	case err != nil:
		return BuildGoesOn, err
	case resp.Succeeded:
		return BuildGivenUp, nil
	}
	return BuildPublished, tb.r.AwaitRecorded(ctx, resp.Header.Revision)
}

// notePublished is the operation by which a build's publication keeps Settle from giving it up.
func notePublished(id string) *pb.RequestOp {
	hasLog := kv.Present(buildLogOf(id).From + schema.BigEndian(0))
	return kv.Nested(&pb.TxnRequest{Compare: kv.When(hasLog), Success: kv.Do(kv.Put(publishedKey(id), nil))})
}
