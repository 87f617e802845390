package server

import (
	"bytes"

	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"google.golang.org/protobuf/proto"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

// checkFormat returns logmark.ErrOldFormat if the folder has a registry in a format that this Torpor cannot read. It writes nothing.
//
// It must come before all else, because a member that finds its disk to be old deletes it,
// and a registry that seems empty is rebuilt from the store.
func (m *Member) checkFormat() error {
	db, err := bolt.Open(datadir.ToBackendFileName(m.dataDir()), 0o600, &bolt.Options{ReadOnly: true, Timeout: logTimeout})
	if err != nil {
		return nil // The folder is new, or else its database is damaged, which etcd will report.
	}
	defer db.Close()
	return db.View(func(tx *bolt.Tx) error {
		if history := tx.Bucket(schema.Key.Name()); history != nil && isOldFormat(history) {
			return logmark.ErrOldFormat
		}
		return nil
	})
}

// isOldFormat reports whether etcd's history of writes has an identity, and no name for the cluster. The history
// is in the order of the writes, and the name is among the first, so in the current format the search is short.
func isOldFormat(history *bolt.Bucket) bool {
	hasIdentity := false
	cursor := history.Cursor()
	for revision, value := cursor.First(); revision != nil; revision, value = cursor.Next() {
		kv := new(mvccpb.KeyValue)
		if proto.Unmarshal(value, kv) != nil {
			continue
		}
		switch string(kv.Key) {
		case logmark.ClusterKey:
			return false
		case logmark.IdentityKey:
			if bytes.HasPrefix(kv.Value, []byte(logmark.Rebuilding)) {
				return false // A rebuild deletes the cluster's name for a while.
			}
			hasIdentity = true
		}
	}
	return hasIdentity
}
