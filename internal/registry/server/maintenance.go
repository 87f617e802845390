package server

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.uber.org/zap/zapcore"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

const (
	maintainEvery = time.Second
	// snapshotEvery is how many raft entries may follow a snapshot. A restart must read them.
	snapshotEvery = 5000
	keptSnapshots = 2
	// A compaction visits every key, so it waits until the database has grown by
	// half and by minGrowth. Its cost for each write is then the same at any size. A database that
	// is small enough to defragment is also compacted after a time in proportion to its size.
	minGrowth        = 1 << 20
	compactPerSecond = 1 << 20
	// compactWhenFull is the least time between the compactions of a registry that is full. It is a judgement.
	compactWhenFull = 10 * time.Second
	// What is written during a compaction looks like live data, and after a burst it can be most of the database.
	// So one that has grown, and has at most maxSettled in use, is compacted once more after settleAfter. Both are judgements.
	settleAfter = 10 * time.Second
	maxSettled  = 256 << 20
	// maxCompaction is how long an unfinished compaction holds up the next.
	maxCompaction = 5 * time.Minute
	// History that the store's catalog lacks is kept until it takes this much room, an eighth of logmark.Room.
	// After that, the catalog's writer must start again with a snapshot.
	maxHeldHistory = 1 << 30
	// Defragmenting stops the member while it copies what is in use. So it is done
	// only to a file of at least minDefrag, of which at most maxDefragInUse is in use.
	minDefrag      = 32 << 20
	maxDefragInUse = 64 << 20
)

// maintenance keeps one server's files small.
type maintenance struct {
	m    *Member
	s    *etcdserver.EtcdServer
	stop context.CancelCauseFunc
	// purging is held during a purge.
	purging sync.Mutex

	snapshotAt  uint64 // snapshotAt is the raft index at the last snapshot.
	snapshotIn  string // snapshotIn is the log's segment that was being written then.
	compactedTo int64  // compactedTo is the revision of the last compaction.
	compactedAt time.Time
	hadGrown    bool // hadGrown is set if growth made that compaction due.
	// lastTick is the revision at the last tick. The history since then is kept, for reads and watches that are just starting.
	lastTick int64
	least    int64 // least is the fewest bytes that have been in use since the last compaction.
}

// maintain runs until ctx ends, or until a snapshot finds the disk full or no descriptor free.
func (m *Member) maintain(ctx context.Context, s *etcdserver.EtcdServer) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	segment, _ := m.lastSegment() // If this fails, one more snapshot is taken.
	t := &maintenance{
		m:           m,
		s:           s,
		stop:        stop,
		snapshotIn:  segment,
		compactedAt: time.Now(),
		least:       s.Backend().SizeInUse(),
	}
	m.maintenance.Store(t)
	for wait.Sleep(ctx, maintainEvery) == nil {
		m.learnIdentity(ctx, s)
		learnFormat(ctx, s)
		t.purge(ctx)
		t.snapshot()
		t.compact(ctx)
		t.defragment()
		t.judgeRoom(ctx)
	}
	return context.Cause(ctx)
}

// halt ends the maintenance, and so the server. No file is purged once it has returned.
func (t *maintenance) halt(why error) {
	t.purging.Lock()
	defer t.purging.Unlock()
	t.stop(why)
}

// purge deletes old snapshots, and the segments that etcd has unlocked. After an error the next tick tries again, whereas
// etcd's own purge would end the process.
func (t *maintenance) purge(ctx context.Context) {
	t.purging.Lock()
	defer t.purging.Unlock()
	if ctx.Err() != nil {
		return
	}
	once := make(chan struct{})
	close(once)
	done, _ := fileutil.PurgeFileWithDoneNotify(t.s.Logger(), t.s.Cfg.WALDir(), "wal", 1, time.Hour, once)
	<-done
	for _, suffix := range []string{"snap.db", "snap"} {
		done, _ = fileutil.PurgeFileWithoutFlock(t.s.Logger(), t.s.Cfg.SnapDir(), suffix, keptSnapshots, time.Hour, once)
		<-done
	}
}

// judgeRoom decides whether clients are told that the registry is full. It also clears etcd's
// alarm of no space, which only an older Torpor can have raised, and which would refuse every write for good.
func (t *maintenance) judgeRoom(ctx context.Context) {
	inUse := t.s.Backend().SizeInUse()
	short := t.m.cfg.ShortOfMemory
	t.m.full.Store(inUse >= cmp.Or(t.m.cfg.room, logmark.Room) || short != nil && short(inUse))
	if t.s.Leader() != t.s.MemberID() {
		return
	}
	for _, alarm := range t.s.Alarms() {
		if alarm.Alarm == pb.AlarmType_NOSPACE {
			request := &pb.AlarmRequest{Action: pb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm}
			_, _ = t.s.Alarm(ctx, request) // If this fails, the next tick tries again.
		}
	}
}

// shortageHook stands in for etcd's panics. A snapshot is written some time after it is asked for, and room or descriptors may
// have run out since. etcd then goes on as if it were saved, so no segment may be purged before the server has restarted.
type shortageHook struct{ m *Member }

// OnWrite is called where etcd would panic.
func (h shortageHook) OnWrite(e *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, f := range fields {
		switch err, _ := f.Interface.(error); {
		case e.Message != "failed to save snapshot" && e.Message != "failed to release wal":
		case isFull(err):
			h.m.maintenance.Load().halt(errNoSpace)
			return
		case lacksDescriptors(err):
			h.m.maintenance.Load().halt(errNoDescriptors)
			return
		}
	}
	panic(e.Message)
}

// snapshot lets etcd delete old segments of its log. Left to itself, etcd
// would write the snapshot's small file to a full disk too, and panic.
func (t *maintenance) snapshot() {
	applied := t.s.AppliedIndex()
	segment, err := t.m.lastSegment()
	if err != nil {
		return
	}
	due := applied-t.snapshotAt >= snapshotEvery || segment != t.snapshotIn
	if due && t.m.free() >= segmentBytes {
		t.snapshotAt = applied
		t.snapshotIn = segment
		t.askForSnapshot()
	}
}

// askForSnapshot has etcd set a flag, which it does without a lock. If the flag is lost, the snapshot is only put off.
//
//go:norace
func (t *maintenance) askForSnapshot() { t.s.ForceSnapshot() }

// compact drops old revisions, if that is due and this member leads.
func (t *maintenance) compact(ctx context.Context) {
	revision := t.lastTick
	inUse := t.s.Backend().SizeInUse()
	t.lastTick = t.s.KV().Rev()
	t.least = min(t.least, inUse)
	if inUse-t.least < maxHeldHistory {
		revision = min(revision, t.catalogMark(ctx))
	}
	grown := inUse-t.least >= max(minGrowth, t.least/2)
	interval := time.Duration(10+inUse/compactPerSecond) * time.Second
	overdue := inUse <= maxDefragInUse && time.Since(t.compactedAt) >= interval
	overdue = overdue || t.hadGrown && inUse <= maxSettled && time.Since(t.compactedAt) >= settleAfter
	// Deletions free their room only at a compaction, and a registry that is full does not grow.
	overdue = overdue || t.m.full.Load() && time.Since(t.compactedAt) >= compactWhenFull
	leads := t.s.Leader() == t.s.MemberID()
	due := revision > t.compactedTo && (grown || overdue)
	if !leads || !due || t.compacting() {
		return
	}
	// An error is a lost election, or a revision that the last leader has compacted.
	if _, err := t.s.Compact(ctx, &pb.CompactionRequest{Revision: revision}); err == nil {
		t.compactedTo = revision
		t.compactedAt = time.Now()
		t.least = inUse
		t.hadGrown = grown
	}
}

// catalogMark returns the revision that the store's catalog has reached. If there is no catalog, any revision will do.
func (t *maintenance) catalogMark(ctx context.Context) int64 {
	found, err := t.s.KV().Range(ctx, []byte(logmark.MarkKey), nil, mvcc.RangeOptions{})
	if err != nil {
		return 0
	}
	if len(found.KVs) == 0 || len(found.KVs[0].Value) < 8 {
		return math.MaxInt64
	}
	return int64(binary.BigEndian.Uint64(found.KVs[0].Value))
}

// compacting reports whether the last compaction is still at work. Another would only queue behind it.
func (t *maintenance) compacting() bool {
	tx := t.s.Backend().ReadTx()
	tx.RLock()
	finished, _ := mvcc.UnsafeReadFinishedCompact(tx)
	tx.RUnlock()
	return finished < t.compactedTo && time.Since(t.compactedAt) < maxCompaction
}

// defragment shrinks the database's file if most of it is free.
func (t *maintenance) defragment() {
	size := t.s.Backend().Size()
	inUse := t.s.Backend().SizeInUse()
	worthwhile := size >= minDefrag && inUse <= size/4 && inUse <= maxDefragInUse
	// etcd ends the process if it cannot open the new file.
	if !worthwhile || t.m.free() < 2*inUse+8*headroom || checkDescriptors(startDescriptors) != nil {
		return
	}
	if err := t.s.Defragment(); err != nil {
		t.m.cfg.Log.Warn("cannot shrink the registry's file", "error", err)
	}
}
