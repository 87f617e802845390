package registry

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
)

// These keys say how far some long work on the store has come. The catalog does not keep them, since that work can be done again.
const (
	upkeepPrefix = "sn/"
	scrubPrefix  = upkeepPrefix + "s/" // NAME → the place of that store server's scrubber
	checkPrefix  = upkeepPrefix + "c/" // NAME → a shared check
	partPrefix   = upkeepPrefix + "p/" // NAME 0 TIME / NUMBER → the result of one part of that check
)

func partsOf(check string) span { return prefixed(partPrefix + check + "\x00") }

// ScrubPlace returns what PutScrubPlace last recorded.
func (ss Stores) ScrubPlace(ctx context.Context, server string) (actor.ScrubPlace, error) {
	resp, err := ss.r.read(ctx, get(scrubPrefix+server))
	if err != nil || one(resp, 0) == nil {
		return actor.ScrubPlace{}, err
	}
	return decodeJSON[actor.ScrubPlace](one(resp, 0))
}

// PutScrubPlace records how far a listed server has been scrubbed.
func (ss Stores) PutScrubPlace(ctx context.Context, server string, place actor.ScrubPlace) error {
	listed := when(present(storePrefix + server))
	_, err := ss.r.txn(ctx, &pb.TxnRequest{Compare: listed, Success: do(put(scrubPrefix+server, encodeJSON(place)))})
	return err
}

// SharedCheck is a check of the store that has been cut into parts, which any process may do.
type SharedCheck struct {
	// Name is the same for all checks that ask the same. So a command that is run again finds the check that it began.
	Name  string
	Began time.Time
	Store string // Store is the folder or the bucket, or is empty for store servers.
	Want  int    // Want is how many good copies each pack should have.
	// Leaving has the servers that the check must do without, if it is the proof of a retirement.
	Leaving []actor.StoreServer `json:",omitempty"`
	// ColdOnServers is set in such a proof if store servers may have packs with cold names, as they do after a restore.
	ColdOnServers bool `json:",omitempty"`
	// Groups has a bit for each group whose packs are read, or is empty for all. The others must only be found.
	Groups []byte `json:",omitempty"`
	// Ends has the last actor of each part but the final one, which takes all the rest.
	Ends []actor.ID
}

// CheckedPart is the result of one part of a SharedCheck.
type CheckedPart struct {
	Ended time.Time
	// Sound counts the actors that have passed. Copies is the least count of good copies among those, and Builds is what they need.
	Sound  int
	Copies int
	Builds []string `json:",omitempty"`
	// Suspects has the other actors, unless they are TooMany.
	Suspects []actor.ID `json:",omitempty"`
	TooMany  bool       `json:",omitempty"`
}

// StoreChecks has the calls by which nodes share the work of a check of the store.
type StoreChecks struct{ r *Registry }

// StoreChecks returns the calls for shared checks.
func (r *Registry) StoreChecks() StoreChecks { return StoreChecks{r} }

// Watch is Nodes.Watch for the shared checks.
func (sc StoreChecks) Watch(ctx context.Context, fn func([]SharedCheck)) error {
	return watch(ctx, sc.r, prefixed(checkPrefix), fn)
}

// Get returns the shared check of a name, or the zero value.
func (sc StoreChecks) Get(ctx context.Context, name string) (SharedCheck, error) {
	resp, err := sc.r.read(ctx, get(checkPrefix+name))
	if err != nil || one(resp, 0) == nil {
		return SharedCheck{}, err
	}
	return decodeJSON[SharedCheck](one(resp, 0))
}

// Begin records a check unless there is one of that name, and returns the one that stands.
func (sc StoreChecks) Begin(ctx context.Context, c SharedCheck) (SharedCheck, error) {
	resp, err := sc.r.txn(ctx, setIfAbsent(checkPrefix+c.Name, string(encodeJSON(c))))
	if err != nil {
		return c, err
	}
	return decodeJSON[SharedCheck](one(resp, len(resp.Responses)-1))
}

// A part's key has the time at which its check began, since a later check of that name may be cut in other places.
func (c SharedCheck) parts() span {
	return prefixed(partsOf(c.Name).from + be64(uint64(c.Began.UnixNano())) + "/")
}

// PutCheckedPart records the result of a part, unless its check has ended.
func (sc StoreChecks) PutCheckedPart(ctx context.Context, c SharedCheck, number int, part CheckedPart) error {
	write := put(c.parts().from+be64(uint64(number)), encodeJSON(part))
	_, err := sc.r.txn(ctx, &pb.TxnRequest{Compare: when(present(checkPrefix + c.Name)), Success: do(write)})
	return err
}

// IsPartChecked reports whether a part has a result.
func (sc StoreChecks) IsPartChecked(ctx context.Context, c SharedCheck, number int) (bool, error) {
	resp, err := sc.r.read(ctx, get(c.parts().from+be64(uint64(number))))
	return err == nil && one(resp, 0) != nil, err
}

// CheckedParts returns the results so far, by the numbers of their parts.
func (sc StoreChecks) CheckedParts(ctx context.Context, c SharedCheck) (map[int]CheckedPart, error) {
	resp, err := sc.r.read(ctx, getSpan(c.parts()))
	if err != nil {
		return nil, err
	}
	parts := map[int]CheckedPart{}
	for _, kv := range all(resp, 0) {
		number := int(binary.BigEndian.Uint64(kv.Key[len(c.parts().from):]))
		if parts[number], err = decodeJSON[CheckedPart](kv); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// End forgets a shared check, and its results.
func (sc StoreChecks) End(ctx context.Context, name string) error {
	_, err := sc.r.txn(ctx, &pb.TxnRequest{Success: do(del(checkPrefix+name), delSpan(partsOf(name)))})
	return err
}

// Readmit ends the retirement that s shows, if that is still one which the cluster began by itself.
func (ss Stores) Readmit(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Abandoned == 0 || current.Retirement != s.Retirement {
			return nil, nil
		}
		return putStore(current.WithRetirementOf(actor.StoreServer{})), nil
	})
}

// MarkRelieved records that no pack needs a server, if it is still in the retirement that s shows.
func (ss Stores) MarkRelieved(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if !current.Retiring || current.Retirement != s.Retirement {
			return nil, nil
		}
		current.Relieved = true
		return putStore(current), nil
	})
}

// KeepsALog reports whether any node's log names a store server as one of its keepers.
func (ss Stores) KeepsALog(ctx context.Context, server string) (bool, error) {
	resp, err := ss.r.read(ctx, getSpan(prefixed(logPrefix)))
	if err != nil {
		return true, err
	}
	for _, kv := range all(resp, 0) {
		key, err := decodeLogKey(actor.Holder{}, kv)
		if err != nil || key.Log != nil && slices.ContainsFunc(key.Log.Keepers, func(p nodelog.Place) bool { return p.Name == server }) {
			return true, err
		}
	}
	return false, nil
}
