package registry

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// The index lists each workspace, newest first, under each of its labels. The labels are each pair of its metadata,
// the empty prefix of its id, and the prefixes that end in a hyphen. A query walks one label, and filters what it finds.
// A key of the index is the hash of a label, the workspace's age in 8 bytes, and its id. A cursor is the last two of those.
const (
	// MaxMetadata is how many pairs a workspace may have. They are all written in one transaction.
	MaxMetadata = 32
	// prefixLabels is how many of an id's hyphens give a label.
	prefixLabels = 3

	// One call of List stops once it has walked pagesPerCall pages of the index, or read readsPerCall workspaces. These are judgements.
	pagesPerCall   = 40
	readsPerCall   = 4000
	entriesPerPage = 500
)

func labelKey(label string) string {
	sum := sha256.Sum256([]byte(label))
	return schema.LabelPrefix + string(sum[:8])
}

func pairLabel(key, value string) string { return labelKey("=" + key + "=" + value) }

// prefixLabelsOf returns the keys of the labels that come from an id, the shortest prefix first.
func prefixLabelsOf(id string) []string {
	labels := []string{labelKey("")}
	for i := range id {
		if id[i] == '-' && len(labels) <= prefixLabels {
			labels = append(labels, labelKey(id[:i+1]))
		}
	}
	return labels
}

// age returns a number that is lower for a later time, so that the newest workspace sorts first.
func age(t time.Time) uint64 { return math.MaxUint64 - uint64(max(t.UnixMicro(), 0)) }

// cursor returns the workspace's place under any label.
func (w Workspace) cursor() string { return schema.BigEndian(age(w.Started)) + string(w.ID) }

func (w Workspace) indexKeys() []string {
	keys := prefixLabelsOf(string(w.ID))
	for key, value := range w.Metadata {
		keys = append(keys, pairLabel(key, value))
	}
	for i := range keys {
		keys[i] += w.cursor()
	}
	slices.Sort(keys)
	return slices.Compact(keys) // A transaction may not write a key twice.
}

// WorkspaceQuery chooses workspaces. Its zero value chooses all, newest first.
type WorkspaceQuery struct {
	Prefix      string               // Prefix begins the id of each.
	Only        actor.ID             // Only, if set, is the one workspace to consider. Prefix is then ignored.
	Metadata    map[string]string    // Metadata has pairs that each must have.
	Since       time.Time            // Since is the earliest start.
	Keep        func(Workspace) bool // Keep, if set, is a further filter.
	OldestFirst bool
	After       string // After is the cursor that the last call returned.
}

// label returns the key of the label to walk: the first pair of the metadata if there is one, or else the longest prefix.
func (q WorkspaceQuery) label() string {
	if len(q.Metadata) > 0 {
		key := slices.Min(slices.Collect(maps.Keys(q.Metadata)))
		return pairLabel(key, q.Metadata[key])
	}
	labels := prefixLabelsOf(q.Prefix)
	return labels[len(labels)-1]
}

func (q WorkspaceQuery) matches(w Workspace) bool {
	for key, want := range q.Metadata {
		if value, ok := w.Metadata[key]; !ok || value != want {
			return false
		}
	}
	return q.Keep == nil || q.Keep(w)
}

// List returns up to limit of the workspaces that q chooses, in order of their start. It also returns the After
// of the next call, or "" at the end. Its work is bounded, so it may return few or none before the end.
func (ws Workspaces) List(ctx context.Context, q WorkspaceQuery, limit int) (found []Workspace, after string, err error) {
	if q.Only != "" {
		found, err = ws.listOnly(ctx, q)
		return found, "", err
	}
	label := q.label()
	cursor, err := hex.DecodeString(q.After)
	if err != nil {
		return nil, "", actor.Errorf(actor.BadRequest, "nextToken must be one that an earlier page gave")
	}
	reads, size := 0, 0
	for pages := 0; pages < pagesPerCall && reads < readsPerCall; pages++ {
		entries, more, err := ws.indexPage(ctx, q, string(cursor))
		if err != nil {
			return nil, "", err
		}
		for batch := range slices.Chunk(entries, kv.MaxBatch/2) {
			workspaces, err := ws.readListed(ctx, batch, q.Prefix)
			if err != nil {
				return nil, "", err
			}
			for _, w := range workspaces {
				if !q.matches(w) {
					continue
				}
				if len(found) == limit || size > kv.PageBytes {
					return found, hex.EncodeToString([]byte(found[len(found)-1].cursor())), nil
				}
				size += w.variableSize()
				found = append(found, w)
			}
			reads += len(workspaces)
			cursor = batch[len(batch)-1].Key[len(label):]
		}
		if !more {
			return found, "", nil
		}
	}
	return found, hex.EncodeToString(hideOthers(cursor, q.Prefix)), nil
}

// variableSize returns about how much memory the parts of w take whose size its user has chosen.
func (w Workspace) variableSize() int {
	const perPair = 48
	size := len(w.Env)
	for key, value := range w.Metadata {
		size += perPair + len(key) + len(value)
	}
	return size
}

// listOnly is List for a query that names one workspace.
func (ws Workspaces) listOnly(ctx context.Context, q WorkspaceQuery) ([]Workspace, error) {
	w, _, err := ws.Get(ctx, q.Only)
	if actor.CodeOf(err) == actor.NotFound {
		return nil, nil
	}
	if err != nil || !q.matches(w) || w.Started.Before(q.Since) {
		return nil, err
	}
	return []Workspace{w}, nil
}

// indexPage returns the entries of the index that follow cursor, in the query's order.
func (ws Workspaces) indexPage(ctx context.Context, q WorkspaceQuery, cursor string) (entries []*mvccpb.KeyValue, more bool, err error) {
	label := q.label()
	s := schema.Span{From: label, To: label + schema.BigEndian(age(q.Since)) + "\xff"}
	if !q.OldestFirst {
		return ws.r.Page(ctx, s.Beyond(label+cursor), entriesPerPage)
	}
	if cursor != "" {
		s.To = min(s.To, label+cursor)
	}
	return ws.lastPage(ctx, s)
}

// hideOthers returns a cursor that has the same place among the ids with a prefix, but reveals no id without that prefix.
func hideOthers(cursor []byte, prefix string) []byte {
	age := cursor[:8:8]
	id := string(cursor[8:])
	switch {
	case strings.HasPrefix(id, prefix):
		return cursor
	case id < prefix:
		return age
	default:
		return append(age, 0xff)
	}
}

// ageAt is the offset of the age in a key of the index.
var ageAt = len(labelKey(""))

// readListed reads the workspaces that some entries of the index name, if their ids have the prefix.
func (ws Workspaces) readListed(ctx context.Context, entries []*mvccpb.KeyValue, prefix string) ([]Workspace, error) {
	var gets []*pb.RequestOp
	for _, row := range entries {
		if id := string(row.Key[ageAt+8:]); strings.HasPrefix(id, prefix) {
			gets = append(gets, kv.Get(schema.WorkspaceKey(actor.ID(id))))
		}
	}
	if len(gets) == 0 {
		return nil, nil
	}
	resp, err := ws.r.Read(ctx, gets...)
	if err != nil {
		return nil, err
	}
	var kvs []*mvccpb.KeyValue
	for i := range gets {
		kvs = append(kvs, kv.All(resp, i)...)
	}
	return kv.DecodeAll(kvs, ws.decoder(ctx))
}

// lastPage returns some of the last keys of a label's span, backwards. etcd would read all of
// the span to sort it, so this searches forwards, and halves the range of ages until one page holds the rest.
func (ws Workspaces) lastPage(ctx context.Context, s schema.Span) (kvs []*mvccpb.KeyValue, more bool, err error) {
	kvs, more, err = ws.r.Page(ctx, s, entriesPerPage)
	if !more {
		slices.Reverse(kvs)
		return kvs, false, err
	}
	endAge := ageIn(s.To) // No entry has a greater age.
	for more && err == nil {
		lastKey := string(kvs[len(kvs)-1].Key)
		rest := s.Beyond(lastKey)
		probe := rest
		middle := ageIn(lastKey) + (endAge-ageIn(lastKey))/2
		if middle > ageIn(lastKey) {
			probe.From = lastKey[:ageAt] + schema.BigEndian(middle)
		}
		var page []*mvccpb.KeyValue
		var moreAfterPage bool
		page, moreAfterPage, err = ws.r.Page(ctx, probe, entriesPerPage)
		if len(page) > 0 {
			kvs = page
			more = moreAfterPage
			continue
		}
		if probe == rest {
			break // The later entries have been deleted meanwhile.
		}
		endAge = ageIn(probe.From)
	}
	slices.Reverse(kvs)
	return kvs, true, err
}

// ageIn returns the age in a key of the index, or in a bound that is shorter than a key.
func ageIn(key string) uint64 {
	padded := key + schema.BigEndian(0)
	return binary.BigEndian.Uint64([]byte(padded[ageAt:]))
}
