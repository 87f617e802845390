package storelist

import (
	"context"
	"encoding/binary"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

func partsOf(check string) schema.Span { return schema.Prefixed(schema.PartPrefix + check + "\x00") }

// ScrubPlace returns what PutScrubPlace last recorded.
func (ss Stores) ScrubPlace(ctx context.Context, server string) (actor.ScrubPlace, error) {
	resp, err := ss.r.Read(ctx, kv.Get(schema.ScrubPrefix+server))
	if err != nil || kv.One(resp, 0) == nil {
		return actor.ScrubPlace{}, err
	}
	return kv.DecodeJSON[actor.ScrubPlace](kv.One(resp, 0))
}

// PutScrubPlace records how far a listed server has been scrubbed.
func (ss Stores) PutScrubPlace(ctx context.Context, server string, place actor.ScrubPlace) error {
	listed := kv.When(kv.Present(schema.StorePrefix + server))
	_, err := ss.r.Txn(ctx, &pb.TxnRequest{Compare: listed, Success: kv.Do(kv.Put(schema.ScrubPrefix+server, kv.EncodeJSON(place)))})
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

// Checks has the calls by which nodes share the work of a check of the store.
type Checks struct{ r *kv.Client }

// ChecksOf returns the calls that a client can make for shared checks.
func ChecksOf(r *kv.Client) Checks { return Checks{r} }

// Watch is Nodes.Watch for the shared checks.
func (sc Checks) Watch(ctx context.Context, fn func([]SharedCheck)) error {
	return kv.Watch(ctx, sc.r, schema.Prefixed(schema.CheckPrefix), fn)
}

// Get returns the shared check of a name, or the zero value.
func (sc Checks) Get(ctx context.Context, name string) (SharedCheck, error) {
	resp, err := sc.r.Read(ctx, kv.Get(schema.CheckPrefix+name))
	if err != nil || kv.One(resp, 0) == nil {
		return SharedCheck{}, err
	}
	return kv.DecodeJSON[SharedCheck](kv.One(resp, 0))
}

// Begin records a check unless there is one of that name, and returns the one that stands.
func (sc Checks) Begin(ctx context.Context, c SharedCheck) (SharedCheck, error) {
	resp, err := sc.r.Txn(ctx, kv.SetIfAbsent(schema.CheckPrefix+c.Name, string(kv.EncodeJSON(c))))
	if err != nil {
		return c, err
	}
	return kv.DecodeJSON[SharedCheck](kv.One(resp, len(resp.Responses)-1))
}

// A part's key has the time at which its check began, since a later check of that name may be cut in other places.
func (c SharedCheck) parts() schema.Span {
	return schema.Prefixed(partsOf(c.Name).From + schema.BigEndian(uint64(c.Began.UnixNano())) + "/")
}

// PutCheckedPart records the result of a part, unless its check has ended.
func (sc Checks) PutCheckedPart(ctx context.Context, c SharedCheck, number int, part CheckedPart) error {
	write := kv.Put(c.parts().From+schema.BigEndian(uint64(number)), kv.EncodeJSON(part))
	_, err := sc.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Present(schema.CheckPrefix + c.Name)), Success: kv.Do(write)})
	return err
}

// IsPartChecked reports whether a part has a result.
func (sc Checks) IsPartChecked(ctx context.Context, c SharedCheck, number int) (bool, error) {
	resp, err := sc.r.Read(ctx, kv.Get(c.parts().From+schema.BigEndian(uint64(number))))
	return err == nil && kv.One(resp, 0) != nil, err
}

// CheckedParts returns the results so far, by the numbers of their parts.
func (sc Checks) CheckedParts(ctx context.Context, c SharedCheck) (map[int]CheckedPart, error) {
	resp, err := sc.r.Read(ctx, kv.GetSpan(c.parts()))
	if err != nil {
		return nil, err
	}
	parts := map[int]CheckedPart{}
	for _, row := range kv.All(resp, 0) {
		number := int(binary.BigEndian.Uint64(row.Key[len(c.parts().From):]))
		if parts[number], err = kv.DecodeJSON[CheckedPart](row); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// End forgets a shared check, and its results.
func (sc Checks) End(ctx context.Context, name string) error {
	_, err := sc.r.Txn(ctx, &pb.TxnRequest{Success: kv.Do(kv.Del(schema.CheckPrefix+name), kv.DelSpan(partsOf(name)))})
	return err
}

// Readmit ends the retirement that s shows, if that is still one which the cluster began by itself.
func (ss Stores) Readmit(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if current.Abandoned == 0 || current.Retirement != s.Retirement {
			return nil, nil
		}
		return PutServer(current.WithRetirementOf(actor.StoreServer{})), nil
	})
}

// MarkRelieved records that no pack needs a server, if it is still in the retirement that s shows.
func (ss Stores) MarkRelieved(ctx context.Context, s actor.StoreServer) error {
	return ss.changeStore(ctx, s.Name, func(current actor.StoreServer) (*pb.RequestOp, error) {
		if !current.Retiring || current.Retirement != s.Retirement {
			return nil, nil
		}
		current.Relieved = true
		return PutServer(current), nil
	})
}
