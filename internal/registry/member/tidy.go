package member

import (
	"context"
	"encoding/binary"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap/zapcore"

	"github.com/torpor-dev/torpor/internal/registry/seen"
)

const (
	tidyEvery     = time.Second
	snapshotEvery = 5000 // entries, which a restart must read
	// A compaction visits every key, so it waits until the database has grown by
	// half and by minGrowth. Its cost for each write is then the same at any size. One that
	// is small enough to defragment is also compacted after a time in proportion to its size.
	minGrowth        = 1 << 20
	compactPerSecond = 1 << 20
	maxCompaction    = 5 * time.Minute
	// History that the store's catalog lacks is kept until it takes this much room, a sixteenth of the quota.
	// After that, the catalog's writer must start again with a snapshot.
	maxHeldHistory = 1 << 30
	// Defragmenting stops the member while it copies what is in use.
	minDefrag, maxDefragInUse = 32 << 20, 64 << 20
)

// tidy keeps one server's files small.
type tidy struct {
	m    *Member
	s    *etcdserver.EtcdServer
	halt func() // ends the tidying, and so the server

	snapshotAt  uint64 // a raft index
	snapshotIn  string // the segment that was being written then
	compactedTo int64  // a revision
	compactedAt time.Time
	lastTick    int64 // the revision then. History since is kept, for reads and watches that are just starting
	least       int64 // bytes in use, since the last compaction
}

// keepTidy runs until ctx ends, or until a snapshot finds the disk full.
func (m *Member) keepTidy(ctx context.Context, s *etcdserver.EtcdServer) error {
	ctx, stop := context.WithCancel(ctx)
	// etcd's own purge runs only twice a minute. This one passes over segments that etcd has locked.
	purged, _ := fileutil.PurgeFileWithDoneNotify(s.Logger(), s.Cfg.WALDir(), "wal", 1, tidyEvery, ctx.Done())
	halt := func() { stop(); <-purged }
	defer halt()
	t := &tidy{m: m, s: s, halt: halt, snapshotIn: m.lastSegment(), compactedAt: time.Now(), least: s.Backend().SizeInUse()}
	m.tidy.Store(t)
	for sleep(ctx, tidyEvery) {
		m.learnIdentity(ctx, s)
		t.snapshot()
		t.compact(ctx)
		t.defragment()
	}
	return errNoSpace
}

// fullDiskHook stands in for etcd's panics. A snapshot is written some time after it is asked for, and the disk may
// have filled since. etcd then goes on as if it were saved, so no segment may be purged before the server has restarted.
type fullDiskHook struct{ m *Member }

func (h fullDiskHook) OnWrite(e *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, f := range fields {
		if err, _ := f.Interface.(error); e.Message == "failed to save snapshot" && isFull(err) {
			h.m.tidy.Load().halt()
			return
		}
	}
	panic(e.Message)
}

// snapshot lets etcd delete old segments of its log. Left to itself, etcd
// would write the snapshot's small file to a full disk too, and panic.
func (t *tidy) snapshot() {
	applied, segment := t.s.AppliedIndex(), t.m.lastSegment()
	if (applied-t.snapshotAt >= snapshotEvery || segment != t.snapshotIn) && t.m.free() >= segmentBytes {
		t.snapshotAt, t.snapshotIn = applied, segment
		t.askForSnapshot()
	}
}

// askForSnapshot sets a flag without a lock. A lost one only puts the snapshot off.
//
//go:norace
func (t *tidy) askForSnapshot() { t.s.ForceSnapshot() }

func (t *tidy) compact(ctx context.Context) {
	revision, inUse := t.lastTick, t.s.Backend().SizeInUse()
	t.lastTick, t.least = t.s.KV().Rev(), min(t.least, inUse)
	if inUse-t.least < maxHeldHistory {
		revision = min(revision, t.catalogMark(ctx))
	}
	grown := inUse-t.least >= max(minGrowth, t.least/2)
	overdue := inUse <= maxDefragInUse && time.Since(t.compactedAt) >= time.Duration(10+inUse/compactPerSecond)*time.Second
	if t.s.Leader() != t.s.MemberID() || revision <= t.compactedTo || !grown && !overdue || t.compacting() {
		return
	}
	// An error is a lost election, or a revision that the last leader has compacted.
	if _, err := t.s.Compact(ctx, &pb.CompactionRequest{Revision: revision}); err == nil {
		t.compactedTo, t.compactedAt, t.least = revision, time.Now(), inUse
	}
}

// catalogMark returns the revision that the store's catalog has reached. If there is no catalog, any revision will do.
func (t *tidy) catalogMark(ctx context.Context) int64 {
	found, err := t.s.KV().Range(ctx, []byte(seen.MarkKey), nil, mvcc.RangeOptions{})
	if err != nil {
		return 0
	}
	if len(found.KVs) == 0 || len(found.KVs[0].Value) < 8 {
		return math.MaxInt64
	}
	return int64(binary.BigEndian.Uint64(found.KVs[0].Value))
}

// compacting reports whether the last compaction is still at work. Another would only queue behind it.
func (t *tidy) compacting() bool {
	tx := t.s.Backend().ReadTx()
	tx.RLock()
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	tx.RUnlock()
	return finished < t.compactedTo && time.Since(t.compactedAt) < maxCompaction
}

func (t *tidy) defragment() {
	size, inUse := t.s.Backend().Size(), t.s.Backend().SizeInUse()
	if size < minDefrag || inUse > size/4 || inUse > maxDefragInUse || t.m.free() < 2*inUse+4*headroom {
		return
	}
	if err := t.s.Defragment(); err != nil {
		t.m.cfg.Log.Warn("cannot shrink the registry's file", "error", err)
	}
}
