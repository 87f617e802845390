package server

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"testing"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"
)

// test/upgrade shows that the patched etcd accepts these checksums.
func TestAStartGivesEachOldRowAChecksumOnce(t *testing.T) {
	t.Parallel()
	const rows = 2*rowsPerCommit + 1
	dir := t.TempDir()
	restart := func() { check(must(Start(t.Context(), Config{Dir: dir, Keys: keys})).Close()) }
	inHistory := func(use func(history *bolt.Bucket)) {
		path := datadir.ToBackendFileName(filepath.Join(dir, "etcd"))
		must(os.Stat(path))
		db := must(bolt.Open(path, 0o600, nil))
		defer db.Close()
		check(db.Update(func(tx *bolt.Tx) error {
			use(tx.Bucket(schema.Key.Name()))
			return nil
		}))
	}
	revisionOf := func(n int64) []byte {
		return slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(n)), []byte("_"), make([]byte, 8))
	}
	rowOf := func(n int64) []byte {
		return must(proto.Marshal(&mvccpb.KeyValue{Key: revisionOf(n), CreateRevision: n, ModRevision: n, Version: 1}))
	}
	restart()
	inHistory(func(history *bolt.Bucket) {
		for n := range int64(rows) {
			check(history.Put(revisionOf(n+10), rowOf(n+10)))
		}
	})

	restart()
	restart()
	inHistory(func(history *bolt.Bucket) {
		for n := range int64(rows) {
			if row := history.Get(revisionOf(n + 10)); row[0] != checksumTag || !bytes.Equal(row[5:], rowOf(n+10)) {
				t.Fatalf("row %d is %q", n, row)
			}
		}
	})
}
