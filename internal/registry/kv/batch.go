package kv

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/torpor-dev/torpor/internal/registry/rounds"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

const (
	// maxSenders is how many batches may be in flight. It is a judgement.
	maxSenders = 4
	// A batch takes no more jobs once it has MaxBatch operations, or MaxBatchBytes. That
	// leaves room for its last job, since a member allows 256 along any path of a transaction.
	MaxBatch      = 64
	MaxBatchBytes = 256 << 10

	// Batches are held back for the confirms of a round for at most maxGather, and for at most
	// one part in gatherShare of the time between rounds. Both are judgements. See expectRound.
	maxGather   = 10 * time.Millisecond
	gatherShare = 10
)

// batcher combines concurrent calls in one transaction. A call waits only while all the senders are busy.
// So an idle batcher adds no delay, and a busy one bounds the number of calls that hedging can multiply.
// While the registry is slow only one sender works, so that the registry gets fewer and larger batches.
type batcher struct {
	r *Client

	mu      sync.Mutex
	queue   []*job
	senders int         // senders counts the goroutines that take batches from the queue.
	sent    []time.Time // sent has the start of each batch in flight, oldest first.
	// roundStreams counts the streams whose round has begun since the last batch left. The next batch tells the member of them.
	roundStreams int
	expected     int // expected counts the calls that must still come before a batch may leave. See expectRound.
}

// job is one caller's part of a batch.
type job struct {
	ctx context.Context
	// key keeps jobs that write the same thing in different batches, because etcd
	// checks all of a batch's conditions before any of its writes. It is empty for a read.
	key  string
	ops  []*pb.RequestOp
	size int

	done chan struct{} // done is closed once resp and err are set.
	resp *pb.TxnResponse
	err  error
}

// do runs ops in some batch, and returns their part of its answer.
func (b *batcher) do(ctx context.Context, key string, ops ...*pb.RequestOp) (*pb.TxnResponse, error) {
	j := &job{
		ctx:  ctx,
		key:  key,
		ops:  ops,
		size: proto.Size(&pb.TxnRequest{Success: ops}),
		done: make(chan struct{}),
	}
	b.mu.Lock()
	b.queue = append(b.queue, j)
	b.expected = max(b.expected-1, 0)
	b.addSendersLocked()
	b.mu.Unlock()
	select {
	case <-j.done:
		return j.resp, j.err
	case <-ctx.Done():
		if _, inDoubt, _ := b.r.pool.contact.state(); inDoubt {
			return nil, errUnchecked(ctx)
		}
		return nil, fmt.Errorf("wait for the registry: %w", ctx.Err())
	}
}

// addSendersLocked starts more senders, if that is allowed. One that finds the queue empty just ends.
func (b *batcher) addSendersLocked() {
	if !b.mayLeaveLocked() {
		return
	}
	for range min(len(b.queue), maxSenders-b.senders) {
		b.senders++
		go func() {
			for jobs := b.take(); len(jobs) > 0; jobs = b.take() {
				b.send(jobs)
			}
		}()
	}
}

// mayLeaveLocked reports whether another batch may leave now.
func (b *batcher) mayLeaveLocked() bool { return b.expected == 0 && !b.lateLocked() }

// expectRound is called as a round of some streams begins, after a pause. It holds batches back until so
// many calls have come, so that they share one. A stream may have stopped waiting, so the wait is bounded.
func (b *batcher) expectRound(streams int, pause time.Duration) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.roundStreams += streams
	if streams == 1 {
		return
	}
	b.expected = streams
	time.AfterFunc(min(pause/gatherShare, maxGather), func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.expected = 0
		b.addSendersLocked()
	})
}

// markIfRound marks the context of a batch that is about to leave, if it is the first since a round began.
func (b *batcher) markIfRound(ctx context.Context) context.Context {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.roundStreams > 0 {
		ctx = rounds.Mark(ctx, b.roundStreams)
		b.roundStreams = 0
	}
	return ctx
}

// take returns the next batch. If it returns none, the calling sender no longer counts, and must end.
func (b *batcher) take() []*job {
	b.mu.Lock()
	defer b.mu.Unlock()
	var jobs, later []*job
	keys := map[string]bool{}
	ops := 0
	size := 0
	mayLeave := b.mayLeaveLocked()
	for mayLeave && len(b.queue) > 0 && ops < MaxBatch && size < MaxBatchBytes {
		j := b.queue[0]
		b.queue = b.queue[1:]
		switch {
		case j.ctx.Err() != nil: // The caller has given up.
		case j.key != "" && keys[j.key]:
			later = append(later, j)
		default:
			jobs = append(jobs, j)
			keys[j.key] = true
			ops += len(j.ops)
			size += j.size
		}
	}
	if len(later) > 0 || len(b.queue) == 0 { // An empty queue is replaced too, which frees its array.
		b.queue = append(later, b.queue...)
	}
	if len(jobs) == 0 {
		b.senders--
	}
	return jobs
}

// lateLocked reports whether a batch in flight has taken long. Its sender will go on with the queue.
func (b *batcher) lateLocked() bool {
	return len(b.sent) > 0 && time.Since(b.sent[0]) > hedgeAfter
}

// inFlight counts a batch as in flight until finished is called.
func (b *batcher) inFlight() (finished func()) {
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

// send runs one batch, and keeps trying for as long as any of its callers waits. It also reads the catalog's mark.
func (b *batcher) send(jobs []*job) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var unwanted atomic.Int64
	var batch []*pb.RequestOp
	for _, j := range jobs {
		batch = append(batch, j.ops...)
		stop := context.AfterFunc(j.ctx, func() {
			if unwanted.Add(1) == int64(len(jobs)) {
				cancel()
			}
		})
		defer stop()
	}
	claims := b.r.mark.hasCatalog() && slices.ContainsFunc(jobs, func(j *job) bool { return j.key != "" && wantsClaim(j.ctx) })
	if claims {
		batch = append(batch, putClaim(rand.Text())) // It comes last, so the writer's watch meets it after the changes.
	}
	finished := b.inFlight()
	resp, err := b.r.Run(b.markIfRound(ctx), append(batch, Get(schema.MarkKey))...)
	finished()
	if err == nil {
		b.r.mark.noteKey(One(resp, len(batch)), resp.Header.Revision)
	}
	if err == nil && claims {
		b.r.mark.noteClaim(resp.Header.Revision)
	}
	if err != nil && ctx.Err() != nil {
		return // Each caller returns its own context's error.
	}
	for _, j := range jobs {
		j.err = err
		if err == nil {
			j.resp = &pb.TxnResponse{Header: resp.Header, Responses: resp.Responses[:len(j.ops)]}
			resp.Responses = resp.Responses[len(j.ops):]
		}
		close(j.done)
	}
}
