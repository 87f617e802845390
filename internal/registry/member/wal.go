package member

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"

	"github.com/torpor-dev/torpor/internal/registry/seen"
)

const (
	logPath    = "/torpor/log"
	logTimeout = 3 * time.Second
)

// logState is what one member tells another that is in doubt whether to start.
type logState struct {
	Name      string
	Running   bool // it votes
	Serving   bool // and has a quorum
	Condemned bool // it will not vote until it has joined afresh
	End       seen.Point
}

// describeLog reads the log's files if end is set. Raft does not say where its log ends, and may not be running.
func (m *Member) describeLog(ctx context.Context, end bool) (log logState, err error) {
	s := m.peers.etcd.Load()
	old, err := m.peers.marks.get(condemned)
	if err != nil {
		return log, err
	}
	log = logState{Name: m.cfg.Name, Running: s != nil, Condemned: old != 0}
	if s != nil && s.Leader() != 0 {
		try, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		log.Serving = catchUp(try, s.EtcdServer) == nil
	}
	if log.Serving || !end {
		return log, nil
	}
	if log.End.Registry, err = m.peers.marks.get(identity); err != nil {
		return log, err
	}
	dir := datadir.ToWALDir(m.dataDir())
	segments, _ := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	// The last may be too new to have an entry.
	for _, name := range segments[max(0, len(segments)-2):] {
		if err := advance(&log.End, filepath.Join(dir, name)); err != nil && !os.IsNotExist(err) {
			return log, err
		}
	}
	return log, nil
}

// advance moves end over a segment, as far as that is sound.
func advance(end *seen.Point, segment string) error {
	f, err := os.Open(segment)
	if err != nil {
		return err
	}
	defer f.Close()
	records := wal.NewDecoder(fileutil.NewFileReader(f))
	for rec := new(walpb.Record); records.Decode(rec) == nil; {
		switch snapshot := new(walpb.Snapshot); rec.GetType() {
		case wal.CrcType:
			records.UpdateCRC(rec.GetCrc())
		case wal.EntryType: // it replaces any earlier ones from its index on
			entry := wal.MustUnmarshalEntry(rec.Data)
			end.Term, end.Index = entry.GetTerm(), entry.GetIndex()
		case wal.SnapshotType:
			if proto.Unmarshal(rec.Data, snapshot) == nil {
				end.Term, end.Index = max(end.Term, snapshot.GetTerm()), max(end.Index, snapshot.GetIndex())
			}
		}
	}
	return nil
}
