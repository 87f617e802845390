package server

import (
	"os"
	"path/filepath"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"google.golang.org/protobuf/proto"
)

// discardUnusedDatabases deletes each database that an interrupted first start was making. bbolt writes a new file's first
// pages in place, so a power cut can leave one that never opens. A file that has had a transaction is larger than those pages.
func (m *Member) discardUnusedDatabases() error {
	const firstPages = 4
	if wal.Exist(datadir.ToWALDir(m.dataDir())) {
		return nil // Both databases are whole before the log is made.
	}
	for _, path := range []string{datadir.ToBackendFileName(m.dataDir()), filepath.Join(m.heldDir, stateFile)} {
		info, err := os.Stat(path)
		if err != nil || info.Size() > int64(firstPages*os.Getpagesize()) {
			continue
		}
		if err := os.Remove(path); err != nil {
			return err
		}
	}
	return nil
}

// discardUnusedLog deletes what an interrupted first start has left, so that etcd founds the member again.
//
// etcd makes its log before it writes the entries that name the founders, and takes any log for a finished start. With no
// voters, it would never hold an election. Those entries are committed from the outset, and a member sends nothing before
// they are synced. So a founder whose log has no commit has never voted or confirmed anything.
func (m *Member) discardUnusedLog(cfg config.ServerConfig) error {
	if !wal.Exist(cfg.WALDir()) {
		return nil
	}
	// A log that only seems unused, because it is damaged, belongs to a database that has applied something.
	if applied, err := m.appliedIndex(); err != nil || applied > 0 {
		return nil // etcd reports a damaged database by itself.
	}
	var owner pb.Metadata
	used := false
	err := m.readLogEnd(func(rec *walpb.Record) {
		switch rec.GetType() {
		case wal.MetadataType:
			used = used || proto.Unmarshal(rec.Data, &owner) != nil
		case wal.StateType:
			used = used || wal.MustUnmarshalState(rec.Data).GetCommit() > 0
		}
	})
	if err != nil || used {
		return err
	}
	// A member that has joined afresh has another id than a founder, and gets its first entries from the leader.
	founders, err := membership.NewClusterFromURLsMap(cfg.Logger, cfg.InitialClusterToken, cfg.InitialPeerURLsMap)
	if err != nil || uint64(founders.MemberByName(cfg.Name).ID) != owner.GetNodeID() {
		return err
	}
	m.cfg.Log.Warn("the registry's first start was interrupted before it had stored anything, so it begins again")
	if err := os.RemoveAll(m.dataDir()); err != nil {
		return err
	}
	return m.lock.Sync() // This syncs the folder, and so the deletion.
}
