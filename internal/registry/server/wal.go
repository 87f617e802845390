package server

import (
	"context"
	"encoding/binary"
	"errors"
	"expvar"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

const (
	logPath          = "/torpor/log"
	acknowledgedPath = "/torpor/acknowledged"
	logTimeout       = 3 * time.Second
)

// logState is what one member tells another that is in doubt whether to start.
type logState struct {
	Name      string
	Running   bool          // Running means that the member votes, or is about to.
	Serving   bool          // Serving means that it also has a quorum.
	Stale     bool          `json:"Condemned"` // Stale means that it will not vote until it has joined afresh.
	End       logmark.Point // End is where its log ends. It is zero if the member serves, or was not asked for it.
	Committed uint64        // Committed is the index up to which its log is known to be committed.
}

// acknowledgement is what a member remembers of another's log.
type acknowledgement struct {
	Leads bool   // Only the leader remembers anything.
	Index uint64 // Index is how far the other has said that it has the log.
}

// acknowledged returns what this member remembers of the log of the member at addr.
func (g *group) acknowledged(_ context.Context, addr string) (acknowledgement, error) {
	s := g.etcd.Load()
	if s == nil || s.Leader() != s.MemberID() {
		return acknowledgement{}, nil
	}
	// etcd shows raft's status only as a variable of the process, which belongs to the server that started last.
	variable, _ := expvar.Get("raft.status").(expvar.Func)
	status, _ := variable.Value().(raft.Status)
	for _, member := range s.Cluster().Members() {
		if status.ID == uint64(s.MemberID()) && slices.Equal(member.PeerURLs, urls(addr).StringSlice()) {
			return acknowledgement{Leads: true, Index: status.Progress[uint64(member.ID)].Match}, nil
		}
	}
	return acknowledgement{Leads: true}, nil
}

// checkAcknowledged marks the data as stale if the leader remembers entries of this member's that its log lacks. The disk has
// then gone back by less than the counters can show, and raft would end the process at the leader's first message.
// The error is errTooFew while that cannot be told, and while such a leader has no quorum, and so is about to forget.
//
// Preconditions: this member's server is not running.
func (m *Member) checkAcknowledged(ctx context.Context, others []logState) error {
	g := m.group
	var mu sync.Mutex
	var said []acknowledgement
	g.others(func(name, addr string) {
		var a acknowledgement
		wanted := slices.ContainsFunc(others, func(log logState) bool { return log.Name == name })
		if wanted && g.call(ctx, addr, acknowledgedPath, logTimeout, g.cfg.PeerAddr, &a) == nil {
			mu.Lock()
			defer mu.Unlock()
			said = append(said, a)
		}
	})
	var leader acknowledgement
	for _, a := range said {
		leader = acknowledgement{Leads: leader.Leads || a.Leads, Index: max(leader.Index, a.Index)}
	}
	if !leader.Leads && (anyServes(others) || len(said) < len(others)) {
		return errTooFew
	}
	if leader.Index == 0 {
		return nil
	}
	own, err := m.describeLog(ctx, true)
	if err != nil || own.End.Index >= leader.Index {
		return err
	}
	if !anyServes(others) {
		return errTooFew
	}
	return g.markStale()
}

func anyServes(logs []logState) bool {
	return slices.ContainsFunc(logs, func(log logState) bool { return log.Serving })
}

// describeLog returns this member's logState. If end is set, it finds the log's end by reading
// the log's files, because raft does not say where its log ends, and may not be running.
func (m *Member) describeLog(ctx context.Context, end bool) (log logState, err error) {
	s := m.group.etcd.Load()
	stale, err := m.group.state.get(staleKey)
	if err != nil {
		return log, err
	}
	log = logState{Name: m.cfg.Name, Running: m.group.voting.Load(), Stale: stale != 0}
	if s != nil && s.Leader() != 0 {
		try, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		log.Serving = catchUp(try, s.EtcdServer) == nil
	}
	if log.Serving || !end {
		return log, nil
	}
	if log.End.Registry, err = m.group.state.get(identityKey); err != nil {
		return log, err
	}
	err = m.readLogEnd(func(rec *walpb.Record) {
		switch rec.GetType() {
		case wal.EntryType: // An entry replaces any earlier ones from its index on.
			entry := wal.MustUnmarshalEntry(rec.Data)
			log.End.Term = entry.GetTerm()
			log.End.Index = entry.GetIndex()
		case wal.StateType:
			log.Committed = wal.MustUnmarshalState(rec.Data).GetCommit()
		case wal.SnapshotType:
			snapshot := new(walpb.Snapshot)
			if proto.Unmarshal(rec.Data, snapshot) == nil {
				log.End.Term = max(log.End.Term, snapshot.GetTerm())
				log.End.Index = max(log.End.Index, snapshot.GetIndex())
			}
		}
	})
	return log, err
}

// otherLogs returns the state of the log of each other member that is wanted, and answers.
func (g *group) otherLogs(ctx context.Context, wanted func(name string) bool, ends bool) (logs []logState) {
	var mu sync.Mutex
	g.others(func(name, addr string) {
		var log logState
		if wanted(name) && g.call(ctx, addr, logPath, logTimeout, ends, &log) == nil {
			mu.Lock()
			defer mu.Unlock()
			logs = append(logs, log)
		}
	})
	return logs
}

// readLogEnd calls fn with each sound record of the log's last two segments. The last may be too new to have an entry.
func (m *Member) readLogEnd(fn func(*walpb.Record)) error {
	dir := datadir.ToWALDir(m.dataDir())
	segments, _ := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	for _, name := range segments[max(0, len(segments)-2):] {
		if err := readSegment(filepath.Join(dir, name), fn); err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return nil
}

func readSegment(path string, fn func(*walpb.Record)) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	records := wal.NewDecoder(fileutil.NewFileReader(f))
	for rec := new(walpb.Record); records.Decode(rec) == nil; {
		if rec.GetType() == wal.CrcType {
			records.UpdateCRC(rec.GetCrc())
		}
		fn(rec)
	}
	return nil
}

// keysWrittenAfter returns the keys that may have been put by the entries which a log that ends at end lacks.
func (m *Member) keysWrittenAfter(end logmark.Point) ([][]byte, error) {
	var keys [][]byte
	err := m.readLogEnd(func(rec *walpb.Record) {
		if rec.GetType() != wal.EntryType {
			return
		}
		entry := wal.MustUnmarshalEntry(rec.Data)
		if entry.GetType() != raftpb.EntryNormal || end.Reaches(logmark.Point{Term: entry.GetTerm(), Index: entry.GetIndex()}) {
			return
		}
		request := new(pb.InternalRaftRequest)
		if proto.Unmarshal(entry.Data, request) == nil && request.GetTxn() != nil {
			keys = append(keys, keysPutBy(request.GetTxn())...)
		}
	})
	return keys, err
}

func keysPutBy(txn *pb.TxnRequest) (keys [][]byte) {
	for _, op := range slices.Concat(txn.GetSuccess(), txn.GetFailure()) {
		if put := op.GetRequestPut(); put != nil {
			keys = append(keys, put.GetKey())
		}
		if nested := op.GetRequestTxn(); nested != nil {
			keys = append(keys, keysPutBy(nested)...)
		}
	}
	return keys
}

// appliedIndex returns the index of the last entry that the database holds.
//
// Preconditions: this member's server is not running.
func (m *Member) appliedIndex() (index uint64, err error) {
	db, err := bolt.Open(datadir.ToBackendFileName(m.dataDir()), 0o600, &bolt.Options{ReadOnly: true, Timeout: logTimeout})
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer db.Close()
	err = db.View(func(tx *bolt.Tx) error {
		meta := tx.Bucket(schema.Meta.Name())
		if meta == nil {
			return nil
		}
		if value := meta.Get(schema.MetaConsistentIndexKeyName); len(value) == 8 {
			index = binary.BigEndian.Uint64(value)
		}
		return nil
	})
	return index, err
}
