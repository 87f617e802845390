package kv

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/registry/rounds"
)

// The tests in package kv_test make real steps through package registry. These show them the client's insides.

const (
	HoldPerNode = holdPerNode
	LostAfter   = lostAfter
)

func (r *Client) Pacer() *rounds.Pacer { return &r.pool.pacer }
func (r *Client) LatestClaim() int64   { return r.mark.latestClaim() }
func (r *Client) Reads() *batcher      { return r.reads }

func (r *Client) AwaitInterim(ctx context.Context, revision int64, trouble error) error {
	return r.awaitInterim(ctx, revision, trouble)
}

func (r *Client) Dials() uint64 {
	r.pool.contact.mu.Lock()
	defer r.pool.contact.mu.Unlock()
	return r.pool.contact.dials
}

// MeetOnlyAtNeed has the pool meet its members until ctx ends, but never because the time for that has come.
func (p *Pool) MeetOnlyAtNeed(ctx context.Context) {
	(&Client{pool: p}).meetMembers(ctx, 24*time.Hour)
}

func (p *Pool) CheckedProcesses() int { return len(p.contact.checkedProcesses()) }

func (p *Pool) HearOneProcess(ctx context.Context) {
	for process := range (&Client{pool: p}).askMembers(ctx) {
		p.contact.heardFrom(process)
		return
	}
}

func (r *Client) ReadIsLate() bool {
	r.reads.mu.Lock()
	defer r.reads.mu.Unlock()
	return r.reads.lateLocked()
}

// NewBatcher returns a batcher that sends nothing until it has so many calls.
func (r *Client) NewBatcher(expected int) *batcher { return &batcher{r: r, expected: expected} }

// HoldWrites has the client's writes wait for SendAll.
func (r *Client) HoldWrites() *batcher {
	r.writes = &batcher{r: r, senders: maxSenders}
	return r.writes
}

func (b *batcher) Do(ctx context.Context, key string, ops ...*pb.RequestOp) (*pb.TxnResponse, error) {
	return b.do(ctx, key, ops...)
}

func (b *batcher) Queued() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.queue)
}

func (b *batcher) SendAll() {
	for jobs := b.take(); len(jobs) > 0; jobs = b.take() {
		b.send(jobs)
	}
}
