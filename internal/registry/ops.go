package registry

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
)

// This file is shorthand for etcd's messages. A transaction has conditions (when), and two lists of operations (do),
// for success and for failure. Its answer has one response for each operation that ran, which one and all pick by number.

// span is the keys from from up to, but not including, to.
type span struct{ from, to string }

// prefixed returns the span of the keys that begin with prefix.
//
// Preconditions: prefix has a byte other than 0xff.
func prefixed(prefix string) span {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return span{prefix, string(end)}
}

// beyond returns the part of s that follows key.
func (s span) beyond(key string) span { return span{key + "\x00", s.to} }

func when(conditions ...*pb.Compare) []*pb.Compare { return conditions }
func do(ops ...*pb.RequestOp) []*pb.RequestOp      { return ops }

// modified compares the revision of a key's last change with revision. That of an absent key is 0.
func modified(key string, result pb.Compare_CompareResult, revision int64) *pb.Compare {
	return &pb.Compare{
		Key:         []byte(key),
		Target:      pb.Compare_MOD,
		Result:      result,
		TargetUnion: &pb.Compare_ModRevision{ModRevision: revision},
	}
}

func unchanged(key string, revision int64) *pb.Compare {
	return modified(key, pb.Compare_EQUAL, revision)
}
func absent(key string) *pb.Compare  { return unchanged(key, 0) }
func present(key string) *pb.Compare { return modified(key, pb.Compare_GREATER, 0) }

func empty(s span) *pb.Compare {
	c := absent(s.from)
	c.RangeEnd = []byte(s.to)
	return c
}

func valueIs(key, value string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(value)}}
}

func get(key string) *pb.RequestOp { return getSpan(span{from: key}) }
func del(key string) *pb.RequestOp { return delSpan(span{from: key}) }

func getSpan(s span) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(s.from), RangeEnd: []byte(s.to)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func delSpan(s span) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(s.from), RangeEnd: []byte(s.to)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

func put(key string, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: value}}}
}

// touch gives a key a new revision.
func touch(key string) *pb.RequestOp {
	op := put(key, nil)
	op.GetRequestPut().IgnoreValue = true
	return op
}

func nested(t *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: t}}
}

// folded groups ops in nested transactions. etcd limits only each path through
// a transaction, so one can then hold 2,000 writes beside 100 conditions.
func folded(ops []*pb.RequestOp) (outer []*pb.RequestOp) {
	for some := range slices.Chunk(ops, 20) {
		outer = append(outer, nested(&pb.TxnRequest{Success: some}))
	}
	return outer
}

// innerOf returns the answer to a transaction that was nested alone in another.
func innerOf(resp *pb.TxnResponse) *pb.TxnResponse {
	inner := resp.Responses[0].GetResponseTxn()
	inner.Header = resp.Header
	return inner
}

// setIfAbsent returns a transaction that sets key unless it exists. Both of its branches end with a get of the key.
func setIfAbsent(key, value string) *pb.TxnRequest {
	return &pb.TxnRequest{Compare: when(absent(key)), Success: do(put(key, []byte(value)), get(key)), Failure: do(get(key))}
}

// all returns what the ith operation read.
func all(resp *pb.TxnResponse, i int) []*mvccpb.KeyValue {
	return resp.Responses[i].GetResponseRange().GetKvs()
}

// one returns the key that the ith operation read, or nil.
func one(resp *pb.TxnResponse, i int) *mvccpb.KeyValue {
	if kvs := all(resp, i); len(kvs) > 0 {
		return kvs[0]
	}
	return nil
}

// page returns the first keys of s, and whether there are more, unless the registry has been replaced.
func (r *Registry) page(ctx context.Context, s span, limit int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	return r.pageWithin(ctx, s, limit, math.MaxInt)
}

// pageBytes is where a page that a client has asked for is cut short, since a tenant can make each value large.
const pageBytes = 1 << 20

// pageWithin is page, but returns fewer keys once their values pass maxBytes. It never cuts a page to less than two.
func (r *Registry) pageWithin(ctx context.Context, s span, limit, maxBytes int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	kvs, more, err = r.peekWithin(ctx, s, limit, maxBytes)
	if err != nil {
		return nil, false, err
	}
	// A stream cannot carry the conditions of run, so a read follows that does.
	if _, err := r.read(ctx, get(identityKey)); err != nil {
		return nil, false, err
	}
	return kvs, more, nil
}

// peek is page for keys that are only hints, since they may come from a registry that has been replaced. It reads a
// stream and abandons it, because for a range with a limit etcd counts all of s, and holds up writers meanwhile.
func (r *Registry) peek(ctx context.Context, s span, limit int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	return r.peekWithin(ctx, s, limit, math.MaxInt)
}

func (r *Registry) peekWithin(ctx context.Context, s span, limit, maxBytes int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	return r.peekAt(ctx, s, 0, limit, maxBytes)
}

// peekAt is peekWithin for the keys as they were at a revision. Zero stands for now.
func (r *Registry) peekAt(ctx context.Context, s span, revision int64, limit, maxBytes int) (kvs []*mvccpb.KeyValue, more bool, err error) {
	kvs, err = call(ctx, r.pool, func(ctx context.Context, c *grpc.ClientConn) ([]*mvccpb.KeyValue, error) {
		stream, err := pb.NewKVClient(c).RangeStream(ctx, &pb.RangeRequest{Key: []byte(s.from), RangeEnd: []byte(s.to), Revision: revision})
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
