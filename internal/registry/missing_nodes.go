package registry

import (
	"cmp"
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// missedFor is how long a node is reported, from when it was first missed, unless it is dismissed.
const missedFor = 24 * time.Hour

// expectedNode is kept for each node that has joined and has not been drained. It outlasts the node's lease.
type expectedNode struct {
	Addr    string
	Stopped bool      `json:",omitempty"`
	Missed  time.Time `json:",omitzero"`
}

// expectation returns the writes that go with the announcement of n. A node that stops drains too, but is expected back.
func expectation(n actor.Node) []*pb.RequestOp {
	switch {
	case n.Stopping:
		return nil
	case n.Draining:
		return kv.Do(kv.Del(schema.ExpectedPrefix + n.Node))
	}
	return kv.Do(kv.Put(schema.ExpectedPrefix+n.Node, kv.EncodeJSON(expectedNode{Addr: n.Addr})))
}

// noteStopped returns the write that tells the orderly stop of n from a death.
func noteStopped(n actor.Node) *pb.RequestOp {
	key := schema.ExpectedPrefix + n.Node
	return kv.Nested(&pb.TxnRequest{
		Compare: kv.When(kv.Present(key), kv.Present(schema.NodeKey(n.Holder))),
		Success: kv.Do(kv.Put(key, kv.EncodeJSON(expectedNode{Addr: n.Addr, Stopped: true}))),
	})
}

// Missing returns the nodes that have no lease, though nobody has drained them. Their state is "down" or "stopped".
func (ns Nodes) Missing(ctx context.Context) ([]actor.Member, error) {
	resp, err := ns.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.NodePrefix)), kv.GetSpan(schema.Prefixed(schema.ExpectedPrefix)))
	if err != nil {
		return nil, err
	}
	live, err := kv.DecodeAll(kv.All(resp, 0), kv.DecodeJSON[actor.Node])
	if err != nil {
		return nil, err
	}
	hasLease := map[string]bool{}
	for _, n := range live {
		hasLease[n.Node] = true
	}
	missing := []actor.Member{}
	for _, row := range kv.All(resp, 1) {
		key := string(row.Key)
		name := key[len(schema.ExpectedPrefix):]
		if hasLease[name] {
			continue
		}
		n, err := kv.DecodeJSON[expectedNode](row)
		if err != nil {
			return nil, err
		}
		if n.Missed.IsZero() {
			n.Missed = time.Now()
			// If this fails, the next caller notes the time.
			_, _ = ns.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(kv.Unchanged(key, row.ModRevision)), Success: kv.Do(kv.Put(key, kv.EncodeJSON(n)))})
		}
		if time.Since(n.Missed) < missedFor {
			missing = append(missing, n.describe(name))
		}
	}
	return missing, nil
}

// Dismiss has a missing node count as such no longer. It is expected again once it joins.
func (ns Nodes) Dismiss(ctx context.Context, name string) error {
	key := schema.ExpectedPrefix + name
	resp, err := ns.r.Read(ctx, kv.Get(key))
	if err != nil {
		return err
	}
	back := actor.Errorf(actor.NotDelivered, "%s may have just come back: try again", name)
	if hasLease, err := ns.HasLease(ctx, name); err != nil || hasLease {
		return cmp.Or(err, error(back))
	}
	// A node that takes a lease writes its key again.
	resp, err = ns.r.Txn(ctx, &pb.TxnRequest{
		Compare: kv.When(kv.Unchanged(key, kv.One(resp, 0).GetModRevision())),
		Success: kv.Do(kv.Del(key)),
	})
	if err == nil && !resp.Succeeded {
		return back
	}
	return err
}

// ExpectOnly has no node count as missing but those with the given names. Any other is expected again once it joins.
func (ns Nodes) ExpectOnly(ctx context.Context, names []string) error {
	resp, err := ns.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.ExpectedPrefix)))
	if err != nil {
		return err
	}
	var forget []*pb.RequestOp
	for _, row := range kv.All(resp, 0) {
		if key := string(row.Key); !slices.Contains(names, key[len(schema.ExpectedPrefix):]) {
			forget = append(forget, kv.Del(key))
		}
	}
	if len(forget) > 0 {
		_, err = ns.r.Txn(ctx, &pb.TxnRequest{Success: forget})
	}
	return err
}

func (n expectedNode) describe(name string) actor.Member {
	m := actor.Member{Role: "node", Name: name, Addr: n.Addr, State: "down", Problem: "it has lost its lease"}
	if n.Stopped {
		m.State, m.Problem = "stopped", "it was stopped without `torpor node drain`"
	}
	m.Problem += ", and was first missed at " + n.Missed.UTC().Format(time.DateTime) + " UTC"
	return m
}
