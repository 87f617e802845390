// Package kv is the connection to the registry's members. It runs transactions, and knows nothing of actors.
//
//   - Pool has a connection to each member, and hedges each call. ops.go is shorthand for etcd's messages.
//   - Client puts concurrent calls in batches. It notices that the registry has been replaced (client.go), has gone back
//     (witness.go), or may have lost its writes (contact.go, unrecorded.go).
//   - Catalog copies keys out for the store's catalog. Each batch reads the catalog's mark, for which callers can wait (mark.go).
//
// Any transaction may be sent several times, to several members, and a copy may arrive long after its caller has
// returned. The comments call that a late copy. So each transaction is conditional on something that its own success
// destroys for good, and each caller can tell its own write from another's.
//
// Only the packages under registry make transactions. Others use this one for its errors and for the Catalog.
package kv

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// ErrReplaced means that nothing which this process knows of the registry still holds.
var ErrReplaced = errors.New("the registry has been emptied, put back or rebuilt since this process connected: restart it")

// Client is a connection to the registry. Reads are linearizable unless they say otherwise.
// Each call avoids dead and frozen members, and keeps trying until ctx ends.
type Client struct {
	nodeCount atomic.Int64 // nodeCount is what SetNodeCount was last given.

	pool   *Pool
	reads  *batcher
	writes *batcher
	mark   *markTracker
	log    *slog.Logger

	identity string // identity is a random name for the registry's contents. A rebuild changes it.
	cluster  string // cluster is a random name for the cluster. A rebuild keeps it.
	// raisedIdentity is the value of schema.IdentityKey, if that is more than the identity. See logmark.Raised.
	raisedIdentity atomic.Pointer[string]

	replaced context.Context // replaced ends at the first ErrReplaced, or at Disown.
	replace  context.CancelCauseFunc

	highestRevision atomic.Int64 // highestRevision is the highest that any answer has had.

	interimWriter atomic.Pointer[InterimWriter]

	life context.Context // life ends at Close.
	stop context.CancelFunc
	wg   sync.WaitGroup
}

// Open needs one member's HOST:PORT, and learns the others, remembering them in dir if that is not empty.
// It waits for a quorum. ctx bounds only that wait. readStore and log may be nil.
func Open(ctx context.Context, addrs []string, keys *trust.Keys, dir string, readStore StoreReader, log *slog.Logger) (*Client, error) {
	if log == nil {
		log = slog.New(slog.DiscardHandler)
	}
	w := &witness{readStore: readStore, log: log, answers: map[string]string{}, reading: map[string]bool{}}
	p, err := newPool(addrs, keys, dir, w)
	if err != nil {
		return nil, err
	}
	r := &Client{pool: p, mark: newMarkTracker(), log: log}
	r.life, r.stop = context.WithCancel(context.Background())
	r.replaced, r.replace = context.WithCancelCause(context.Background())
	r.reads = &batcher{r: r}
	r.writes = &batcher{r: r}
	p.pacer.Beginning = r.reads.expectRound
	w.life = r.life
	if err := r.identify(ctx); err != nil {
		r.Close()
		return nil, fmt.Errorf("connect to the registry at %s: %w", strings.Join(addrs, ", "), err)
	}
	r.wg.Go(func() { r.claimForWaiters(r.life) })
	r.wg.Go(func() { r.readForWaiters(r.life) })
	complete := p.discover(ctx)
	r.wg.Go(func() { p.keepDiscovering(r.life, complete) })
	return r, nil
}

// identify reads the registry's identity and the cluster's name, and chooses them if the registry is new.
func (r *Client) identify(ctx context.Context) error {
	nameIfNew := Nested(&pb.TxnRequest{
		Compare: When(Absent(schema.IdentityKey)),
		Success: Do(Put(schema.IdentityKey, []byte(rand.Text())), Put(schema.ClusterKey, []byte(rand.Text()))),
	})
	txn := &pb.TxnRequest{Success: Do(nameIfNew, Get(schema.IdentityKey), Get(schema.ClusterKey))}
	// The first try is short, so that a wrong secret is reported soon. The others leave a slow disk the time for this write.
	for limit := 2 * time.Second; ; limit = attemptTimeout {
		try, cancel := context.WithTimeout(ctx, limit)
		resp, err := r.pool.Txn(try, txn)
		cancel()
		switch {
		case err == nil:
			stored := string(One(resp, 1).GetValue())
			r.identity = logmark.IdentityIn([]byte(stored))
			if stored != r.identity {
				r.raisedIdentity.Store(&stored)
			}
			r.cluster = string(One(resp, 2).GetValue())
			if r.cluster == "" && !r.HalfRebuilt() {
				return logmark.ErrOldFormat
			}
			return nil
		case strings.Contains(err.Error(), "x509:"):
			return errors.New("it has another join secret")
		case ctx.Err() != nil, err == ErrWentBack:
			return err
		}
		r.log.Warn("waiting for the registry", "error", err)
	}
}

// Close ends all calls, watches and sessions. It revokes no lease.
func (r *Client) Close() error {
	r.stop()
	r.pool.Close()
	r.pool.witness.awaitReaders()
	r.wg.Wait()
	return nil
}

// Life returns a context that ends at Close.
func (r *Client) Life() context.Context { return r.life }

// Go runs f, which must return once Life has ended. Close waits for it.
func (r *Client) Go(f func()) { r.wg.Go(f) }

// Logger returns the client's logger, which is never nil.
func (r *Client) Logger() *slog.Logger { return r.log }

// Pool returns the client's connections. A call on those passes none of the client's checks.
func (r *Client) Pool() *Pool { return r.pool }

// Replaced is closed once a call has met ErrReplaced, or Disown has been called. The client is of no more use:
// it sends no more transactions, and each call that could report or allow anything fails with ErrReplaced.
func (r *Client) Replaced() <-chan struct{} { return r.replaced.Done() }

// Disown is for a caller that has learnt from the store that this registry is old or superseded. It closes Replaced.
func (r *Client) Disown(why error) { r.replace(why) }

// WhyReplaced returns why Replaced is closed, or nil if it is not.
func (r *Client) WhyReplaced() error { return context.Cause(r.replaced) }

func (r *Client) isReplaced() bool { return r.replaced.Err() != nil }

// Run runs ops as one transaction, unless the registry has been replaced. Revisions
// start again in a new registry, so an old one could match by chance.
func (r *Client) Run(ctx context.Context, ops ...*pb.RequestOp) (*pb.TxnResponse, error) {
	if r.isReplaced() {
		return nil, ErrReplaced
	}
	if err := r.awaitCheck(ctx); err != nil {
		return nil, err
	}
	var same []*pb.Compare
	// The catalog's mark never falls, except in a rebuild. So a lower one shows that the members' disks have been put back.
	reached := r.mark.highest()
	if reached != 0 && !r.HalfRebuilt() {
		same = append(same, markReaches(reached))
	}
	resp, err := r.txnIfSame(ctx, same, ops)
	if err != nil && err != ErrWentBack {
		return nil, err
	}
	if !resp.GetSucceeded() {
		r.replace(ErrReplaced)
	}
	// This very answer may have shown that the client had lost touch.
	if err := r.awaitCheck(ctx); err != nil {
		return nil, err
	}
	if r.isReplaced() {
		return nil, ErrReplaced
	}
	if !goesEvenInDoubt(ctx) {
		r.pool.unrecorded.forgetUpTo(reached)
		r.noteRevision(resp.Header.Revision)
	}
	return resp, nil
}

// Txn runs one transaction by itself, outside the batches.
func (r *Client) Txn(ctx context.Context, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	resp, err := r.Run(ctx, Nested(t))
	if err != nil {
		return nil, err
	}
	return InnerOf(resp), nil
}

// Read runs gets at one revision, in a linearizable read that begins after the call. They
// are not nested, because etcd would take that for a write, and put it through its log.
//
// Preconditions: len(gets) > 0.
func (r *Client) Read(ctx context.Context, gets ...*pb.RequestOp) (*pb.TxnResponse, error) {
	if goesEvenInDoubt(ctx) { // The batches may all be waiting for this caller's check.
		return r.Run(ctx, gets...)
	}
	return r.reads.do(ctx, "", gets...)
}

// Write is txn in a batch. Transactions that may write the same thing must be given the same batchKey.
func (r *Client) Write(ctx context.Context, batchKey string, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	resp, err := r.writes.do(ctx, batchKey, Nested(t))
	if err != nil {
		return nil, err
	}
	return InnerOf(resp), nil
}

// Agree sets a cluster-wide value if it has none, and returns the value that it has.
func (r *Client) Agree(ctx context.Context, key, proposal string) (string, error) {
	resp, err := r.Txn(ctx, SetIfAbsent(schema.AgreedPrefix+key, proposal))
	if err != nil {
		return "", fmt.Errorf("agree on %s: %w", key, err)
	}
	return string(One(resp, len(resp.Responses)-1).GetValue()), nil
}

// Agreed returns a cluster-wide value, or "" if Agree has not set it.
func (r *Client) Agreed(ctx context.Context, key string) (string, error) {
	resp, err := r.Read(ctx, Get(schema.AgreedPrefix+key))
	if err != nil {
		return "", fmt.Errorf("read %s: %w", key, err)
	}
	return string(One(resp, 0).GetValue()), nil
}

// Identity names the cluster. A registry that is rebuilt from the store keeps it, and one that starts afresh has a new one.
func (r *Client) Identity() string { return r.cluster }

// SetIdentity is for a rebuild, which has just written the cluster's name.
//
// Preconditions: no other call of this client's is in progress.
func (r *Client) SetIdentity(cluster string) { r.cluster = cluster }

// Instance names this registry's contents. It changes when they are emptied or rebuilt.
func (r *Client) Instance() string { return r.identity }

// HalfRebuilt reports whether a rebuild had begun, and not finished, when this client connected.
func (r *Client) HalfRebuilt() bool { return strings.HasPrefix(r.identity, schema.Rebuilding) }

// Become changes the registry's identity and applies ops. Every transaction that was made for the last identity then fails.
func (r *Client) Become(ctx context.Context, identity string, ops ...*pb.RequestOp) error {
	resp, err := r.txnIfSame(ctx, nil, append(ops, Put(schema.IdentityKey, []byte(identity))))
	if err != nil {
		return err
	}
	if !resp.Succeeded && string(One(resp, 0).GetValue()) != identity {
		return errors.New("another rebuild has taken over")
	}
	r.identity = identity
	r.raisedIdentity.Store(nil)
	return nil
}

// noteRevision raises highestRevision.
func (r *Client) noteRevision(revision int64) {
	for old := r.highestRevision.Load(); old < revision; old = r.highestRevision.Load() {
		r.highestRevision.CompareAndSwap(old, revision)
	}
}

// LastLogged returns where the catalog's last segment ended, as of the highest mark that has been seen.
func (r *Client) LastLogged() int64 {
	t := r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.logged
}
