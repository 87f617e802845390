package server

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"slices"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

// These are as in third_party/etcd/patches/0004-checksum-each-row.patch.
const (
	checksumTag = 15<<3 | 5 // checksumTag begins a row that has a checksum.
	keyTag      = 1<<3 | 2  // keyTag begins a row from before format 7.
)

// rowsPerCommit bounds the RAM and the spare disk that addChecksums needs. It is a judgement.
const rowsPerCommit = 10_000

// addChecksums gives a checksum to each row of the database that has none. Each member does that to its own file, before etcd
// opens it. A write through the log would change the keys' revisions and versions, which have meanings.
func (m *Member) addChecksums() error {
	path := datadir.ToBackendFileName(m.dataDir())
	if !hasBareRow(path) {
		return nil
	}
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: logTimeout, NoFreelistSync: true, FreelistType: bolt.FreelistMapType})
	if err != nil {
		return err
	}
	defer db.Close()
	castagnoli := crc32.MakeTable(crc32.Castagnoli)
	for from := []byte{}; from != nil && err == nil; {
		err = db.Update(func(tx *bolt.Tx) error {
			history := tx.Bucket(schema.Key.Name())
			var revisions [][]byte
			revisions, from = bareRows(history, from, rowsPerCommit)
			for _, revision := range revisions {
				row := history.Get(revision)
				sum := crc32.Update(crc32.Checksum(revision, castagnoli), castagnoli, row)
				if err := history.Put(revision, slices.Concat(binary.LittleEndian.AppendUint32([]byte{checksumTag}, sum), row)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return err
}

// hasBareRow reports whether a database has a row with no checksum. It writes nothing.
func hasBareRow(path string) (found bool) {
	db, err := bolt.Open(path, 0o600, &bolt.Options{ReadOnly: true, Timeout: logTimeout})
	if err != nil {
		return false // The folder is new, or else its database is damaged, which etcd will report.
	}
	defer db.Close()
	_ = db.View(func(tx *bolt.Tx) error { // It fails only for a database that is closed.
		if history := tx.Bucket(schema.Key.Name()); history != nil {
			revisions, _ := bareRows(history, nil, 1)
			found = len(revisions) > 0
		}
		return nil
	})
	return found
}

// bareRows lists up to limit rows that have no checksum, from a revision on. next is where to go on, or is nil at the end.
func bareRows(history *bolt.Bucket, from []byte, limit int) (revisions [][]byte, next []byte) {
	cursor := history.Cursor()
	for revision, row := cursor.Seek(from); revision != nil; revision, row = cursor.Next() {
		if len(revisions) == limit {
			return revisions, bytes.Clone(revision)
		}
		if len(row) > 0 && row[0] == keyTag {
			revisions = append(revisions, bytes.Clone(revision))
		}
	}
	return revisions, nil
}
