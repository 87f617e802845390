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
)

// A workspace is listed, newest first, under each of its labels: the prefixes of its id that end in
// a hyphen, the empty one too, and each pair of its metadata. A query walks one label, and filters.
const (
	// MaxMetadata is how many pairs a workspace may have. They are all written in one transaction.
	MaxMetadata = 32
	// prefixLabels is how many hyphens of an id count.
	prefixLabels = 3

	// One call looks at about so many pages of the index, and reads so many workspaces.
	pagesPerCall, readsPerCall = 40, 4000
	entriesPerPage             = 500
)

func labelKey(label string) string {
	sum := sha256.Sum256([]byte(label))
	return labelPrefix + string(sum[:8])
}

func pairLabel(key, value string) string { return labelKey("=" + key + "=" + value) }

// prefixLabelsOf returns the shortest first.
func prefixLabelsOf(id string) []string {
	labels := []string{labelKey("")}
	for i := range id {
		if id[i] == '-' && len(labels) <= prefixLabels {
			labels = append(labels, labelKey(id[:i+1]))
		}
	}
	return labels
}

// age sorts the newest first.
func age(t time.Time) uint64 { return math.MaxUint64 - uint64(max(t.UnixMicro(), 0)) }

func (w Workspace) indexKeys() []string {
	keys := prefixLabelsOf(string(w.ID))
	for key, value := range w.Metadata {
		keys = append(keys, pairLabel(key, value))
	}
	for i := range keys {
		keys[i] += be64(age(w.Started)) + string(w.ID)
	}
	slices.Sort(keys)
	return slices.Compact(keys) // a transaction may not name a key twice
}

// WorkspaceQuery chooses workspaces. Its zero value chooses all.
type WorkspaceQuery struct {
	Prefix      string   // of their ids
	Only        actor.ID // the one that it may be
	Metadata    map[string]string
	Since       time.Time
	Keep        func(Workspace) bool
	OldestFirst bool
	After       string // where the last call stopped
}

func (q WorkspaceQuery) label() string {
	for _, key := range slices.Sorted(maps.Keys(q.Metadata)) {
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

// List returns up to limit of those that q chooses, by their start, and the After of the
// next call, or "" at the end. Its work is bounded, so it may return few or none before the end.
func (ws Workspaces) List(ctx context.Context, q WorkspaceQuery, limit int) (found []Workspace, after string, err error) {
	if q.Only != "" {
		w, _, err := ws.Get(ctx, q.Only)
		if err == nil && q.matches(w) && !w.Started.Before(q.Since) {
			found = append(found, w)
		} else if actor.CodeOf(err) == actor.NotFound {
			err = nil
		}
		return found, "", err
	}
	label := q.label()
	cursor, err := hex.DecodeString(q.After)
	if err != nil {
		return nil, "", actor.Errorf(actor.BadRequest, "nextToken must be one that an earlier page gave")
	}
	s := span{label, label + be64(age(q.Since)) + "\xff"}
	for pages, reads := 0, 0; pages < pagesPerCall && reads < readsPerCall; pages++ {
		var kvs []*mvccpb.KeyValue
		more := false
		switch {
		case q.OldestFirst && len(cursor) > 0:
			kvs, more, err = ws.r.lastPage(ctx, span{s.from, min(s.to, label+string(cursor))})
		case q.OldestFirst:
			kvs, more, err = ws.r.lastPage(ctx, s)
		default:
			kvs, more, err = ws.r.page(ctx, s.beyond(label+string(cursor)), entriesPerPage)
		}
		if err != nil {
			return nil, "", err
		}
		for batch := range slices.Chunk(kvs, maxBatch/2) {
			workspaces, err := ws.readListed(ctx, batch, q.Prefix)
			if err != nil {
				return nil, "", err
			}
			for _, w := range workspaces {
				if !q.matches(w) {
					continue
				}
				if len(found) == limit {
					last := found[limit-1]
					return found, hex.EncodeToString([]byte(be64(age(last.Started)) + string(last.ID))), nil
				}
				found = append(found, w)
			}
			reads, cursor = reads+len(workspaces), batch[len(batch)-1].Key[len(label):]
		}
		if !more {
			return found, "", nil
		}
	}
	return found, hex.EncodeToString(hideOthers(cursor, q.Prefix)), nil
}

// hideOthers returns a cursor that has the same place among the ids with a prefix, and names no other.
func hideOthers(cursor []byte, prefix string) []byte {
	switch age, id := cursor[:8:8], string(cursor[8:]); {
	case strings.HasPrefix(id, prefix):
		return cursor
	case id < prefix:
		return age
	default:
		return append(age, 0xff)
	}
}

// ageAt is where a key of the index has its age, and then its id.
var ageAt = len(labelKey(""))

// readListed reads the workspaces that some entries of the index name, if their ids have the prefix.
func (ws Workspaces) readListed(ctx context.Context, entries []*mvccpb.KeyValue, prefix string) ([]Workspace, error) {
	var gets []*pb.RequestOp
	for _, kv := range entries {
		if id := string(kv.Key[ageAt+8:]); strings.HasPrefix(id, prefix) {
			gets = append(gets, get(workspaceKey(actor.ID(id))))
		}
	}
	if len(gets) == 0 {
		return nil, nil
	}
	resp, err := ws.r.read(ctx, gets...)
	if err != nil {
		return nil, err
	}
	var kvs []*mvccpb.KeyValue
	for i := range gets {
		kvs = append(kvs, all(resp, i)...)
	}
	return decodeAll(kvs, decodeJSON[Workspace])
}

// lastPage returns some of the last keys of a label's span, backwards. etcd reads all
// of a span to sort it, so this halves the time in it until a page holds the rest.
func (r *Registry) lastPage(ctx context.Context, s span) (kvs []*mvccpb.KeyValue, more bool, err error) {
	ageOf := func(key string) uint64 { return binary.BigEndian.Uint64([]byte((key + be64(0))[ageAt:])) }
	kvs, more, err = r.page(ctx, s, entriesPerPage)
	if !more {
		slices.Reverse(kvs)
		return kvs, false, err
	}
	for end := ageOf(s.to); more && err == nil; {
		seen := string(kvs[len(kvs)-1].Key)
		rest := s.beyond(seen)
		if middle := ageOf(seen) + (end-ageOf(seen))/2; middle > ageOf(seen) {
			rest.from = seen[:ageAt] + be64(middle)
		}
		later, further, failed := r.page(ctx, rest, entriesPerPage)
		if err = failed; len(later) > 0 {
			kvs, more = later, further
		} else if end = ageOf(rest.from); rest == s.beyond(seen) {
			break
		}
	}
	slices.Reverse(kvs)
	return kvs, true, err
}
