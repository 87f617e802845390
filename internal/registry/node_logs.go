package registry

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// ErrLogChanged means that a node's log key is no longer as it was read.
var ErrLogChanged = errors.New("the node's log key has changed")

// NodeLogs has the calls for the keys that name nodes' logs. sealing.go has those that end another node's incarnations.
// docs/protocol.md states the protocol, and package logged has the node's own side of it.
type NodeLogs struct{ r *Registry }

// NodeLogs returns the calls for nodes' logs.
func (r *Registry) NodeLogs() NodeLogs { return NodeLogs{r} }

// LogHooks is what a client that is part of a node can do beyond other clients. Any of them may be nil.
type LogHooks struct {
	// Acknowledged returns the id of the node's own log, and what its keepers have synced. Heartbeats carry that.
	Acknowledged func() (id string, lengths []nodelog.Length)
	// WarnHolder returns nil once the holder of rec confirms nothing more of that incarnation without the registry.
	WarnHolder func(ctx context.Context, rec actor.Record) error
}

// logState is what a client keeps for nodes' logs. Its zero value is ready to use.
type logState struct {
	hooks atomic.Pointer[LogHooks]
	seals sync.Map // seals has a *seal for each log that this client has lately sealed, by the log's id.
}

// SetHooks replaces the client's hooks.
func (l NodeLogs) SetHooks(hooks LogHooks) { l.r.logs.hooks.Store(&hooks) }

func (l NodeLogs) hooks() LogHooks {
	if hooks := l.r.logs.hooks.Load(); hooks != nil {
		return *hooks
	}
	return LogHooks{}
}

// LogKey is a node's log key, as it was read. The key outlives the node's lease.
type LogKey struct {
	Holder actor.Holder
	Log    *nodelog.Log // Log is nil if the node has none.
	// revision is that of the key's last change, or zero if there is no key.
	revision int64
}

func (k LogKey) unchanged() *pb.Compare { return kv.Unchanged(schema.LogKey(k.Holder), k.revision) }

func decodeLogKey(h actor.Holder, row *mvccpb.KeyValue) (key LogKey, err error) {
	key = LogKey{Holder: h, revision: row.GetModRevision()}
	if len(row.GetValue()) > 0 {
		key.Log, err = kv.DecodeJSON[*nodelog.Log](row)
	}
	return key, err
}

// Own returns a node's own log key, for Name. It makes an empty one if there is none, since a write that
// was conditional on the key's absence could come again, late, and name a log that has been freed.
func (l NodeLogs) Own(ctx context.Context, h actor.Holder) (LogKey, error) {
	resp, err := l.r.Txn(ctx, kv.SetIfAbsent(schema.LogKey(h), ""))
	if err != nil {
		return LogKey{}, err
	}
	return decodeLogKey(h, kv.One(resp, len(resp.Responses)-1))
}

// Name puts a log in a key, or deletes the key if log is nil. The error is ErrLogChanged if somebody else has changed the key.
func (l NodeLogs) Name(ctx context.Context, key LogKey, log *nodelog.Log) error {
	name := schema.LogKey(key.Holder)
	ops := kv.Do(kv.Del(name), kv.Del(schema.LogLengthsKey(key.Holder)))
	var value []byte
	if log != nil {
		value = kv.EncodeJSON(withoutAddresses(*log))
		ops = kv.Do(kv.Put(name, value))
	}
	resp, err := l.r.Txn(ctx, &pb.TxnRequest{Compare: kv.When(key.unchanged()), Success: ops, Failure: kv.Do(kv.Get(name))})
	if err == nil && !resp.Succeeded && !bytes.Equal(kv.One(resp, 0).GetValue(), value) {
		return ErrLogChanged
	}
	return err
}

// withoutAddresses leaves only the names of a log's keepers, so that a copy of a cluster never calls those of the original.
func withoutAddresses(log nodelog.Log) nodelog.Log {
	names := func(places []nodelog.Place) (named []nodelog.Place) {
		for _, p := range places {
			named = append(named, nodelog.Place{Name: p.Name})
		}
		return named
	}
	log.Keepers = names(log.Keepers)
	log.Anchors = names(log.Anchors)
	return log
}

// Leaseless returns the nodes that have a log key and no lease.
func (l NodeLogs) Leaseless(ctx context.Context) ([]actor.Holder, error) {
	reads := kv.Do(kv.GetSpan(schema.Prefixed(schema.LogPrefix)), kv.GetSpan(schema.Prefixed(schema.NodePrefix)))
	for _, read := range reads {
		read.GetRequestRange().KeysOnly = true
	}
	resp, err := l.r.Read(ctx, reads...)
	if err != nil {
		return nil, err
	}
	hasLease := map[string]bool{}
	for _, row := range kv.All(resp, 1) {
		hasLease[string(row.Key)] = true
	}
	var holders []actor.Holder
	for _, row := range kv.All(resp, 0) {
		name, boot, _ := bytes.Cut(row.Key[len(schema.LogPrefix+schema.NodePrefix):], []byte{0})
		h := actor.Holder{Node: string(name), Boot: binary.BigEndian.Uint64(boot)}
		if !hasLease[schema.NodeKey(h)] {
			holders = append(holders, h)
		}
	}
	return holders, nil
}

// InUse reports whether the registry names a log. If it does not, InUse waits until the catalog does not either.
func (l NodeLogs) InUse(ctx context.Context, node, id string) (bool, error) {
	stayedInTouch := l.r.WatchTouch()
	resp, err := l.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.LogPrefix+schema.BootsOf(node).From)))
	if err != nil {
		return true, err
	}
	if slices.ContainsFunc(kv.All(resp, 0), func(row *mvccpb.KeyValue) bool { return bytes.Contains(row.Value, []byte(id)) }) {
		return true, nil
	}
	if err := l.r.AwaitCatalog(ctx, resp.Header.Revision, false); err != nil {
		return true, err
	}
	err = stayedInTouch()
	return err != nil, err
}

// logLengths is what a heartbeat says of a node's log. It outlives the lease, so that a seal can tell a keeper whose disk is old.
type logLengths struct {
	Log     string
	Lengths []nodelog.Length
}

// ownLengths returns the value of this node's schema.LogLengthsKey, or nil if it has no log.
func (l NodeLogs) ownLengths() []byte {
	acknowledged := l.hooks().Acknowledged
	if acknowledged == nil {
		return nil
	}
	id, lengths := acknowledged()
	if id == "" {
		return nil
	}
	return kv.EncodeJSON(logLengths{Log: id, Lengths: lengths})
}

// EncodeLogEntry returns the bytes of an entry of a node's log.
func EncodeLogEntry(entry ownership.LogEntry) []byte {
	e := newEncoder()
	e.Bytes(entry.UID[:])
	e.Uint(uint64(entry.Fence))
	e.Uint(uint64(entry.Nonce))
	e.Uint(uint64(entry.Head))
	e.Uint(uint64(entry.Epoch))
	e.Len(len(entry.IDs))
	for _, id := range entry.IDs {
		e.entry(id)
	}
	if entry.Order != (actor.Order{}) {
		e.order(entry.Order)
	}
	return e.Writer
}

func decodeLogEntry(h actor.Holder, encoded []byte) (entry ownership.LogEntry, err error) {
	row := &mvccpb.KeyValue{Key: []byte(schema.LogKey(h)), Value: encoded}
	d := newDecoder(row)
	d.fill(entry.UID[:])
	entry.Fence = actor.Fence(d.number())
	entry.Nonce = actor.Nonce(d.number())
	entry.Head = actor.Epoch(d.number())
	entry.Epoch = actor.Epoch(d.number())
	for range d.Len() {
		entry.IDs = append(entry.IDs, d.entry())
	}
	if d.more() {
		entry.Order = d.order()
	}
	return entry, d.finish(row)
}

// KeepsALog reports whether any node's log names a store server as one of its keepers.
func (l NodeLogs) KeepsALog(ctx context.Context, server string) (bool, error) {
	resp, err := l.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.LogPrefix)))
	if err != nil {
		return true, err
	}
	for _, row := range kv.All(resp, 0) {
		key, err := decodeLogKey(actor.Holder{}, row)
		if err != nil || key.Log != nil && slices.ContainsFunc(key.Log.Keepers, func(p nodelog.Place) bool { return p.Name == server }) {
			return true, err
		}
	}
	return false, nil
}
