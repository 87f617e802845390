package server

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"
)

// interruptFirstStart leaves a stopped founder's folder as a kill does just after etcd has made its log.
func interruptFirstStart(dir string) {
	m := &Member{heldDir: dir}
	var owner []byte
	check(m.readLogEnd(func(rec *walpb.Record) {
		if rec.GetType() == wal.MetadataType {
			owner = append([]byte(nil), rec.Data...)
		}
	}))
	check(os.RemoveAll(m.dataDir()))
	check(os.MkdirAll(datadir.ToSnapDir(m.dataDir()), 0o700))
	check(must(wal.Create(zap.NewNop(), datadir.ToWALDir(m.dataDir()), owner)).Close())
}

func TestALoneMemberStartsAfterAnInterruptedFirstStart(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cfg := Config{Dir: filepath.Join(t.TempDir(), "registry"), Keys: keys}
	check(must(Start(ctx, cfg)).Close())
	interruptFirstStart(cfg.Dir)
	m, err := Start(ctx, cfg)
	if err != nil {
		t.Fatal(err)
	}
	defer m.Close()
	publish(t, dial(t, m.Addr()))
}

// The cut came after each database had got its first size, and before its bytes were on the disk.
func TestMembersStartAfterAPowerCutHasEmptiedTheirNewDatabases(t *testing.T) {
	members, _ := three(t)
	for _, p := range members {
		p.kill()
	}
	for _, p := range members {
		check(os.Remove(p.store()))
		p.wipe()
		data := filepath.Join(p.cfg.Dir, "etcd")
		check(os.MkdirAll(datadir.ToSnapDir(data), 0o700))
		for _, path := range []string{datadir.ToBackendFileName(data), filepath.Join(p.cfg.Dir, "marks.db")} {
			check(os.WriteFile(path, make([]byte, 4*os.Getpagesize()), 0o600))
		}
		p.start()
	}
	for _, p := range members {
		p.id()
	}
}

func TestThreeMembersStartAfterAnInterruptedFirstStart(t *testing.T) {
	members, _ := three(t)
	for _, p := range members {
		p.kill()
	}
	for _, p := range members {
		check(os.Remove(p.store())) // No node has run, so there is no catalog.
		interruptFirstStart(p.cfg.Dir)
		p.start()
	}
	for _, p := range members {
		p.id()
	}
	publish(t, dial(t, members[0].cfg.Listen))
}
