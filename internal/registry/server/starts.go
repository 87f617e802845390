package server

import (
	"context"
	"crypto/rand"
	"strings"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// A registry's history can only part from an earlier one where all the members start again. So each records its start
// before it lets anything else be written, and names the latest start in each answer. From those rows a client can tell
// whether one of its writes is still in the history, however long ago that was compacted.

// run is one run of an etcd server.
type run struct {
	process string // process is the random name of this run.
	// latestStart is the latest process that has a row, or logmark.NoStart. It may lag. It is nil until this run's start is recorded.
	latestStart atomic.Pointer[string]
}

func newRun() *run { return &run{process: rand.Text()} }

// isRecorded reports whether the member may write.
func (r *run) isRecorded() bool { return r.latestStart.Load() != nil }

// record writes the run's row, and returns the revision from which later starts must be followed.
// A registry that no client has named has no history to part from, and stays blank.
func (r *run) record(ctx context.Context, s *etcdserver.EtcdServer) (revision int64, _ error) {
	write := &pb.TxnRequest{
		Compare: kv.When(kv.Present(schema.IdentityKey)),
		Success: kv.Do(kv.Put(schema.MemberStartPrefix+r.process, nil)),
		Failure: kv.Do(kv.Get(schema.IdentityKey)),
	}
	for {
		try, cancel := context.WithTimeout(ctx, time.Second)
		resp, err := s.Txn(try, write)
		cancel()
		switch {
		case err == nil && resp.Succeeded:
			r.latestStart.Store(&r.process)
			return resp.Header.Revision + 1, nil
		case err == nil:
			r.latestStart.Store(new(logmark.NoStart))
			return resp.Header.Revision + 1, nil
		case wait.Sleep(ctx, 5*time.Millisecond) != nil:
			return 0, ctx.Err()
		}
	}
}

// followStarts keeps latestStart up to date until ctx ends. If it falls behind, clients only have less proof.
func (r *run) followStarts(ctx context.Context, s *etcdserver.EtcdServer, revision int64) {
	stream := s.Watchable().NewWatchStream()
	defer stream.Close()
	rows := schema.Prefixed(schema.MemberStartPrefix)
	if _, err := stream.Watch(ctx, 0, []byte(rows.From), []byte(rows.To), revision); err != nil {
		return
	}
	for {
		select {
		case <-ctx.Done():
			return
		case news := <-stream.Chan():
			for _, e := range news.Events {
				latest := strings.TrimPrefix(string(e.Kv.Key), schema.MemberStartPrefix)
				if e.Type == mvccpb.Event_DELETE { // A rebuild deletes them all.
					latest = logmark.NoStart
				}
				r.latestStart.Store(&latest)
			}
		}
	}
}
