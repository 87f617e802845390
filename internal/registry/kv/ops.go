package kv

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func When(conditions ...*pb.Compare) []*pb.Compare { return conditions }
func Do(ops ...*pb.RequestOp) []*pb.RequestOp      { return ops }

// Modified compares the revision of a key's last change with revision. That of an absent key is 0.
func Modified(key string, result pb.Compare_CompareResult, revision int64) *pb.Compare {
	return &pb.Compare{
		Key:         []byte(key),
		Target:      pb.Compare_MOD,
		Result:      result,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
	}
}

func Unchanged(key string, revision int64) *pb.Compare {
	return Modified(key, pb.Compare_EQUAL, revision)
}
func Absent(key string) *pb.Compare  { return Unchanged(key, 0) }
func Present(key string) *pb.Compare { return Modified(key, pb.Compare_GREATER, 0) }

func Empty(s schema.Span) *pb.Compare {
	c := Absent(s.From)
	c.RangeEnd = []byte(s.To)
	return c
}

func ValueIs(key, value string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(value)}}
}

func Get(key string) *pb.RequestOp { return GetSpan(schema.Span{From: key}) }
func Del(key string) *pb.RequestOp { return DelSpan(schema.Span{From: key}) }

func GetSpan(s schema.Span) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(s.From), RangeEnd: []byte(s.To)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func DelSpan(s schema.Span) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(s.From), RangeEnd: []byte(s.To)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

func Put(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// Touch gives a key a new revision.
func Touch(key string) *pb.RequestOp {
	op := Put(key, nil)
	op.GetRequestPut().IgnoreValue = true
	return op
}

func Nested(t *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: t}}
}

// Folded groups ops in nested transactions. etcd limits only each path through
// a transaction, so one can then hold 2,000 writes beside 100 conditions.
func Folded(ops []*pb.RequestOp) (outer []*pb.RequestOp) {
	for some := range slices.Chunk(ops, 20) {
		outer = append(outer, Nested(&pb.TxnRequest{Success: some}))
	}
	return outer
}

// InnerOf returns the answer to a transaction that was nested alone in another.
func InnerOf(resp *pb.TxnResponse) *pb.TxnResponse {
	inner := resp.Responses[0].GetResponseTxn()
	inner.Header = resp.Header
	return inner
}

// SetIfAbsent returns a transaction that sets key unless it exists. Both of its branches end with a get of the key.
func SetIfAbsent(key, value string) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: When(Absent(key)), Success: Do(Put(key, []byte(value)), Get(key)), Failure: Do(Get(key))}
}

// All returns what the ith operation read.
func All(resp *pb.TxnResponse, i int) []*mvccpb.KeyValue {
	return resp.Responses[i].GetResponseRange().GetKvs()
}

// One returns the key that the ith operation read, or nil.
func One(resp *pb.TxnResponse, i int) *mvccpb.KeyValue {
	if kvs := All(resp, i); len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

// Page returns the first keys of s, and whether there are more, unless the registry has been replaced.
func (r *Client) Page(ctx context.Context, s schema.Span, limit int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	return r.PageWithin(ctx, s, limit, math.MaxInt)
}

// PageBytes is where a page that a client has asked for is cut short, since a tenant can make each value large.
const PageBytes = 1 << 20

// PageWithin is page, but returns fewer keys once their values pass maxBytes. It never cuts a page to less than two.
func (r *Client) PageWithin(ctx context.Context, s schema.Span, limit, maxBytes int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	kvs, more, err = r.peekWithin(ctx, s, limit, maxBytes)
	if err != nil {
		return nil, false, err
	}
	// A stream cannot carry the conditions of run, so a read follows that does.
	if _, err := r.Read(ctx, Get(schema.IdentityKey)); err != nil {
		return nil, false, err
	}
	return kvs, more, nil
}

// Peek is page for keys that are only hints, since they may come from a registry that has been replaced. It reads a
// stream and abandons it, because for a range with a limit etcd counts all of s, and holds up writers meanwhile.
func (r *Client) Peek(ctx context.Context, s schema.Span, limit int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	return r.peekWithin(ctx, s, limit, math.MaxInt)
}

func (r *Client) peekWithin(ctx context.Context, s schema.Span, limit, maxBytes int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	return r.PeekAt(ctx, s, 0, limit, maxBytes)
}

// PeekAt is peekWithin for the keys as they were at a revision. Zero stands for now.
func (r *Client) PeekAt(ctx context.Context, s schema.Span, revision int64, limit, maxBytes int) (kvs []*mvccpb.KeyValue, more bool,
	err error) {
	kvs, err = Call(ctx, r.pool, func(ctx context.Context, c *grpc.ClientConn) ([]*mvccpb.KeyValue, error) {
		stream, err := pb.NewKVClient(c).RangeStream(ctx, &pb.RangeRequest{Key: []byte(s.From), RangeEnd: []byte(s.To), Revision: revision})
		var kvs []*mvccpb.KeyValue
		for err == nil && len(kvs) <= fitting(kvs, limit, maxBytes) {
			var chunk *pb.RangeStreamResponse
			chunk, err = stream.Recv()
			kvs = append(kvs, chunk.GetRangeResponse().GetKvs()...)
		}
		if errors.Is(err, io.EOF) {
			err = nil
		}
		return kvs, err
	})
	n := fitting(kvs, limit, maxBytes)
	return kvs[:n], len(kvs) > n, err
}

// fitting returns how many of kvs make a page.
func fitting(kvs []*mvccpb.KeyValue, limit, maxBytes int) (n int) {
	for size := 0; n < min(limit, len(kvs)) && (size < maxBytes || n < 2); n++ {
		size += len(kvs[n].Value)
	}
	return n
}
