package registry

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/telemetry/timeline"
)

// tagRestore is the tag of one of a record's restores: backup, in Unix seconds, lastSeq nextSeq.
const tagRestore = 26

func (e *encoder) restores(restores []actor.Restore) {
	for _, r := range restores {
		e.Uint(tagRestore)
		e.Uint(uint64(r.Backup.Unix()))
		e.Uint(uint64(r.LastSeq))
		e.Uint(uint64(r.NextSeq))
	}
}

func (d *decoder) restore() (r actor.Restore) {
	r.Backup = actor.DateOf(int64(d.number()))
	r.LastSeq = actor.Seq(d.number())
	r.NextSeq = actor.Seq(d.number())
	return r
}

// Named is a checkpoint that a key names.
type Named struct {
	Owner actor.UID
	Root  actor.Root
	// What is "actor ID", "template NAME" or "fallback N of actor ID".
	What       string
	IsFallback bool
	// Build is the sandbox build without which its memory is lost, if there is one.
	Build string
}

// NamedBy returns the checkpoints of an actor or a template, of which any may be the empty one. Other keys have none.
func NamedBy(c kv.Change, count *Contents) ([]Named, error) {
	row := &mvccpb.KeyValue{Key: []byte(c.Key), Value: c.Value}
	switch {
	case strings.HasPrefix(c.Key, schema.RecordPrefix):
		count.Actors++
		rec, err := decodeRecord(row)
		named := []Named{{Owner: rec.UID, Root: rec.Head.Root, What: "actor " + string(rec.ID), Build: rec.Head.Build}}
		for _, f := range rec.Fallbacks { // Their build is the head's.
			named = append(named, Named{Owner: rec.UID, Root: f.Root, What: nameOfFallback(rec, f), IsFallback: true})
		}
		return named, err
	case strings.HasPrefix(c.Key, schema.TemplatePrefix):
		count.Templates++
		t, err := decodeTemplate(row)
		named := Named{Owner: t.UID, Root: t.Root, What: "template " + t.Name}
		if t.HoldsAnActor() {
			named.Build = t.Build
		}
		return []Named{named}, err
	}
	return nil, nil
}

func nameOfFallback(rec actor.Record, f actor.Fallback) string {
	return fmt.Sprintf("fallback %d of actor %s", f.Epoch, rec.ID)
}

// WithoutFallbacks returns a key as it is, unless it is a record. That loses the fallbacks for whose Named.What lacks is true.
func WithoutFallbacks(c kv.Change, lacks func(what string) bool) (kv.Change, error) {
	if !strings.HasPrefix(c.Key, schema.RecordPrefix) {
		return c, nil
	}
	rec, err := decodeRecord(&mvccpb.KeyValue{Key: []byte(c.Key), Value: c.Value})
	rec.Fallbacks = slices.DeleteFunc(rec.Fallbacks, func(f actor.Fallback) bool { return lacks(nameOfFallback(rec, f)) })
	c.Value = encodeRecord(rec, stamp{})
	return c, err
}

// RestoreLeap is the fewest generations that a restore skips.
const RestoreLeap = 64

// MayBeRestored reports false only for a cluster that has never been restored from a backup.
func MayBeRestored(s kv.CatalogState) bool { return s.Generation > RestoreLeap }

// ofTheOriginal has the prefixes of the keys that describe a cluster's machines and its cold tier. A restored copy must never call those.
var ofTheOriginal = []string{
	schema.StorePrefix,
	schema.UsedStorePrefix,
	schema.GapPrefix,
	schema.AheadPrefix,
	schema.LogPrefix,
	schema.ColdPrefix,
}

// issuedTokens has the prefixes of the keys that list tokens. A backup cannot know which have been revoked since,
// so a restore lists none, and that ends them all.
var issuedTokens = []string{schema.TokenPrefix, schema.TenantTokenPrefix}

// Restoring returns what turns each key of a backup into that of a catalog from which a new cluster can be rebuilt.
// It returns a deletion for a key that is left out. floor is where each actor's counters go on.
func Restoring(floor uint64, backup, now time.Time) func(kv.Change) (kv.Change, error) {
	rules := rebuildRules{floor: floor, now: now, logs: newOldLogs(), backup: backup}
	return func(c kv.Change) (kv.Change, error) {
		is := func(prefix string) bool { return strings.HasPrefix(c.Key, prefix) }
		if slices.ContainsFunc(ofTheOriginal, is) || slices.ContainsFunc(issuedTokens, is) || c.Key == schema.RestoreKey {
			return kv.Change{Deleted: true}, nil
		}
		op, err := rules.apply(c)
		write := op.GetRequestPut()
		return kv.Change{Key: string(write.GetKey()), Value: write.GetValue(), Deleted: write == nil}, err
	}
}

// record returns what a record becomes in a new generation.
func (p *rebuildRules) record(rec actor.Record) actor.Record {
	justRestored := len(rec.Restores) > 0 && uint64(rec.Epoch) >= p.floor-p.unused
	switch {
	case !p.backup.IsZero():
		return timeline.Rebuilt(rec, ownership.Restore(rec, p.floor, p.backup), p.now)
	case justRestored, p.whole:
		return ownership.Carry(rec, p.floor)
	}
	return timeline.Rebuilt(rec, ownership.Rebuild(rec, p.floor), p.now)
}

// NamesALog reports whether a key names a node's log. A node that has stopped in order leaves none.
func NamesALog(c kv.Change) bool {
	return strings.HasPrefix(c.Key, schema.LogPrefix) && len(c.Value) > 0
}
