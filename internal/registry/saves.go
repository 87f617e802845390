package registry

import (
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Save is a checkpoint that an actor or a template has written for itself, and the revision that committed it.
type Save struct {
	Root     actor.Root
	Revision int64
}

// SaveAfter returns the save that a key's new value names, if that was committed after revision.
// A fork and a snapshot name only what another has saved. A value that cannot be decoded names nothing.
// A move to the cold tier puts nothing in the store, and so is no save.
func SaveAfter(c kv.Change, revision int64) (s Save, found bool) {
	if c.Deleted || c.Revision <= revision {
		return Save{}, false
	}
	row := &mvccpb.KeyValue{Key: []byte(c.Key), Value: c.Value, ModRevision: c.Revision}
	switch {
	case strings.HasPrefix(c.Key, schema.RecordPrefix):
		rec, err := decodeRecord(row)
		s = Save{Root: rec.Head.Root, Revision: rec.CommitRevision}
		return s, err == nil && s.Root.Pack.Owner == rec.UID && !s.Root.Pack.IsCold() && s.Revision > revision
	case strings.HasPrefix(c.Key, schema.TemplatePrefix):
		t, err := decodeTemplate(row)
		// A template that was replaced has only been written again, under another name.
		return Save{Root: t.Root, Revision: c.Revision}, err == nil && t.Root.Pack.Owner == t.UID && !t.Replaced
	}
	return Save{}, false
}

// DeletesOwner reports whether a change deletes an actor or a template, and so may free packs.
func DeletesOwner(c kv.Change) bool {
	return c.Deleted && (strings.HasPrefix(c.Key, schema.RecordPrefix) || strings.HasPrefix(c.Key, schema.TemplatePrefix))
}
