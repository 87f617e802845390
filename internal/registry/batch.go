package registry

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

const (
	maxLanes      = 4  // batches in flight
	maxBatch      = 64 // operations, before the last job. etcd allows 128 along any path of a transaction
	maxBatchBytes = 256 << 10
)

// batcher sends the operations that wait for a lane as one transaction. An
// idle batcher adds no delay, and a busy one bounds what hedging can multiply. While
// the registry is slow it keeps to one lane, so that it gets fewer and larger batches.
type batcher struct {
	r *Registry

	mu    sync.Mutex
	queue []*job
	lanes int
	sent  []time.Time // of the batches in flight, oldest first
}

type job struct {
	ctx context.Context
	// etcd judges all of a batch's conditions before any of its writes,
	// so jobs that write the same thing have one key, and travel apart.
	key  string
	ops  []*pb.RequestOp
	size int

	done chan struct{}
	resp *pb.TxnResponse
	err  error
}

func (b *batcher) do(ctx context.Context, key string, ops ...*pb.RequestOp) (*pb.TxnResponse, error) {
	j := &job{ctx: ctx, key: key, ops: ops, size: proto.Size(&pb.TxnRequest{Success: ops}), done: make(chan struct{})}
	b.mu.Lock()
	b.queue = append(b.queue, j)
	if b.lanes < maxLanes && !b.lateLocked() {
		b.lanes++
		go func() {
			for jobs := b.take(); len(jobs) > 0; jobs = b.take() {
				b.send(jobs)
			}
		}()
	}
	b.mu.Unlock()
	select {
	case <-j.done:
		return j.resp, j.err
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for the registry: %w", ctx.Err())
	}
}

// take returns the next batch. If there is none, it gives up the lane.
func (b *batcher) take() []*job {
	b.mu.Lock()
	defer b.mu.Unlock()
	var jobs, later []*job
	keys, ops, size := map[string]bool{}, 0, 0
	for late := b.lateLocked(); !late && len(b.queue) > 0 && ops < maxBatch && size < maxBatchBytes; {
		j := b.queue[0]
		b.queue = b.queue[1:]
		switch {
		case j.ctx.Err() != nil:
		case j.key != "" && keys[j.key]:
			later = append(later, j)
		default:
			jobs, keys[j.key], ops, size = append(jobs, j), true, ops+len(j.ops), size+j.size
		}
	}
	if len(later) > 0 || len(b.queue) == 0 {
		b.queue = append(later, b.queue...)
	}
	if len(jobs) == 0 {
		b.lanes--
	}
	return jobs
}

// lateLocked reports whether a batch in flight has taken long. Its lane will take up the queue.
func (b *batcher) lateLocked() bool {
	return len(b.sent) > 0 && time.Since(b.sent[0]) > hedgeAfter
}

// inFlight notes a batch until landed is called.
func (b *batcher) inFlight() (landed func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.sent = append(b.sent, now)
	return func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		i := slices.Index(b.sent, now)
		b.sent = slices.Delete(b.sent, i, i+1)
	}
}

// send keeps trying for as long as any of the jobs is wanted.
func (b *batcher) send(jobs []*job) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var unwanted atomic.Int64
	var batch []*pb.RequestOp
	for _, j := range jobs {
		batch = append(batch, j.ops...)
		defer context.AfterFunc(j.ctx, func() {
			if unwanted.Add(1) == int64(len(jobs)) {
				cancel()
			}
		})()
	}
	landed := b.inFlight()
	resp, err := b.r.run(ctx, append(batch, get(markKey))...)
	landed()
	if err == nil {
		b.r.mark.noteKey(one(resp, len(batch)), resp.Header.Revision)
	}
	if err != nil && ctx.Err() != nil {
		return // each caller returns its own context's error
	}
	for _, j := range jobs {
		if j.err = err; err == nil {
			j.resp = &pb.TxnResponse{Header: resp.Header, Responses: resp.Responses[:len(j.ops)]}
			resp.Responses = resp.Responses[len(j.ops):]
		}
		close(j.done)
	}
}
