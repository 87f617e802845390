package registry

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/registry/storelist"
)

const (
	// GenerationSpan is how many fences, epochs and seqs an actor has in each generation.
	GenerationSpan = ownership.GenerationSpan

	// A rebuild writes keysPerLoad keys in one transaction, and has loadsAtOnce transactions in flight.
	keysPerLoad = 1000
	loadsAtOnce = 4
)

// floorOf returns the first fence of the generation that f is in.
func floorOf(f actor.Fence) actor.Fence { return f - f%GenerationSpan }

// Source is what a registry is rebuilt from.
type Source struct {
	// Cluster is the cluster's name, which Identity returns.
	Cluster string
	// Generation is the new generation. It must be above that of any registry which has ever served from this store.
	Generation uint64
	// Unused counts the generations just before it that were taken by rebuilds which did not finish, and so never served.
	Unused uint64
	// Each calls its function once with each lasting key that the registry had at one revision.
	Each func(context.Context, func(kv.Change) error) error
	// Locate, if set, is given the source's store servers. It returns what gives a server's entry its present address.
	Locate func(recorded []actor.StoreServer) func(actor.StoreServer) actor.StoreServer
	// Without has the names or addresses of store servers that are lost for good, with their keepers.
	Without []string
	// AcceptLoss goes on without a node's log that cannot be read, and so forgets the request ids in it.
	AcceptLoss bool
	// Whole says that no node has run since the source's revision, or has left a log. The rebuild then counts no rollback of its own.
	Whole bool
	// Close, if set, is called once the keys are loaded. It ends the old generation, so that no old node can take a new log.
	Close func(context.Context) error
	// Save is called last. It puts a snapshot of the keys in the store, and returns the snapshot's revision.
	Save func(context.Context) (revision int64, err error)
}

// Contents counts what a rebuild has brought back.
type Contents struct {
	Actors    int `json:"actors"`
	Templates int `json:"templates"`
}

// ConnectToRebuild is Connect, but it also accepts a registry whose rebuild has not finished.
func ConnectToRebuild(ctx context.Context, addrs []string, keys *trust.Keys) (*Registry, error) {
	return connect(ctx, addrs, keys, "", nil, nil)
}

// Rebuild replaces all of the registry's contents. Every actor counts a rollback to its head, and its counters jump
// past any that it can have reached since. Other clients get kv.ErrReplaced, and no new one can connect until it has finished.
// If it is interrupted, it can be run again.
//
// Preconditions: no other call of this client's is in progress. Afterwards, the client must be closed.
func (r *Registry) Rebuild(ctx context.Context, from Source) (Contents, error) {
	oldStores, err := r.oldStores(ctx, from.Cluster)
	if err != nil {
		return Contents{}, err
	}
	if err := r.NodeLogs().checkOld(ctx, from, oldStores); err != nil {
		return Contents{}, err
	}
	var forget []*pb.RequestOp
	for _, name := range oldStores {
		forget = append(forget, kv.Del(schema.StorePrefix+name))
	}
	if err := r.Become(ctx, schema.Rebuilding+rand.Text(), kv.Folded(forget)...); err != nil {
		return Contents{}, err
	}
	if err := r.deleteAll(ctx); err != nil {
		return Contents{}, err
	}

	// The change of identity keeps a late copy of a deletion from the keys that are loaded next.
	// The mark of zero has the members keep the history that Save needs.
	err = r.Become(ctx, schema.Rebuilding+rand.Text(),
		kv.Put(schema.ClusterKey, []byte(from.Cluster)), kv.Put(schema.GenerationKey,
			[]byte(schema.BigEndian(from.Generation))), kv.Put(schema.MarkKey, kv.Mark{}.Encode()))
	if err != nil {
		return Contents{}, err
	}
	r.SetIdentity(from.Cluster)
	logs := newOldLogs()
	contents, err := r.load(ctx, from, logs)
	if err == nil && from.Close != nil {
		err = from.Close(ctx)
	}
	if err != nil {
		return Contents{}, err
	}
	if err := r.NodeLogs().sealOld(ctx, logs, from); err != nil {
		return Contents{}, err
	}

	revision, err := from.Save(ctx)
	if err != nil {
		return Contents{}, err
	}
	mark := kv.Mark{Reached: revision, Logged: revision}
	return contents, r.Become(ctx, rand.Text(), kv.Put(schema.MarkKey, mark.Encode()))
}

// oldStores names the store servers of an old registry's list, which a rebuild removes. Those that have enrolled
// since the registry was emptied or put back stay, because the source may not know them, or may have their former addresses.
func (r *Registry) oldStores(ctx context.Context, cluster string) (names []string, _ error) {
	if r.Identity() != cluster || r.HalfRebuilt() {
		return nil, nil
	}
	resp, err := r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.StorePrefix)), kv.Get(schema.ClaimKey))
	if err != nil {
		return nil, err
	}
	// No node makes a claim in an old registry, so its last claim is from before it was put back.
	lastClaim := kv.One(resp, 1)
	for _, row := range kv.All(resp, 0) {
		if lastClaim == nil || row.ModRevision < lastClaim.ModRevision {
			names = append(names, strings.TrimPrefix(string(row.Key), schema.StorePrefix))
		}
	}
	return names, nil
}

// deleteAll deletes every key but the identity and the store servers. It goes by pages, so that no transaction is long.
func (r *Registry) deleteAll(ctx context.Context) error {
	stores := schema.Prefixed(schema.StorePrefix)
	spans := []schema.Span{
		{From: schema.EveryKey.From, To: schema.IdentityKey},
		{From: schema.IdentityKey + "\x00", To: stores.From},
		{From: stores.To, To: schema.EveryKey.To},
	}
	for _, s := range spans {
		for {
			kvs, _, err := r.Page(ctx, s, kv.KeysPerPage)
			if err != nil {
				return err
			}
			if len(kvs) == 0 {
				break
			}
			rest := s.Beyond(string(kvs[len(kvs)-1].Key))
			if _, err := r.Run(ctx, kv.DelSpan(schema.Span{From: s.From, To: rest.From})); err != nil {
				return err
			}
			s = rest
		}
	}
	return nil
}

// load writes what the source's keys become, and fills in logs.
func (r *Registry) load(ctx context.Context, from Source, logs oldLogs) (Contents, error) {
	enrolled, err := r.Stores().List(ctx)
	if err != nil {
		return Contents{}, err
	}
	rules := rebuildRules{floor: (from.Generation - 1) * GenerationSpan, now: time.Now(), logs: logs, whole: from.Whole}
	rules.mayLackChanges = from.AcceptLoss
	rules.unused = from.Unused * GenerationSpan
	writing, ctx := errgroup.WithContext(ctx)
	writing.SetLimit(loadsAtOnce)
	batch := kv.Do(kv.Put(schema.FloorKey, []byte(schema.BigEndian(rules.floor))))
	size := 0
	flush := func() {
		ops := kv.Folded(batch)
		writing.Go(func() error {
			_, err := r.Run(ctx, ops...)
			return err
		})
		batch = nil
		size = 0
	}
	gone := map[string]bool{} // One transaction must not put a key twice.
	err = from.Each(ctx, func(c kv.Change) error {
		if key := goneKeyFor(c.Key); key != "" && !gone[key] {
			gone[key] = true
			batch = append(batch, kv.Put(key, nil))
		}
		op, err := rules.apply(c)
		if err != nil || op == nil {
			return err
		}
		batch = append(batch, op)
		size += len(c.Value)
		if len(batch) >= keysPerLoad || size >= kv.MaxBatchBytes {
			flush()
		}
		return ctx.Err()
	})
	if err == nil && len(batch) > 0 {
		flush()
	}
	if err == nil {
		for batch = range slices.Chunk(listStores(rules.stores, enrolled, from), keysPerLoad) {
			flush()
		}
	}
	return rules.Contents, errors.Join(writing.Wait(), err)
}

// listStores returns the writes that list the source's store servers, beside those that the registry lists already.
func listStores(recorded, enrolled []actor.StoreServer, from Source) (ops []*pb.RequestOp) {
	locate := from.locator(recorded)
	for _, s := range enrolled {
		asListed := kv.ValueIs(schema.StorePrefix+s.Name, string(kv.EncodeJSON(s)))
		// A known server that has enrolled again may have lost its disk. An empty registry took it for a new one, and did not mark it.
		if hasServer(recorded, s.Name) {
			s.Filling = rand.Text()
		}
		ops = append(ops, kv.Nested(&pb.TxnRequest{Compare: kv.When(asListed), Success: kv.Do(storelist.PutServer(locate(s)))}))
	}
	for _, s := range recorded {
		if !hasServer(enrolled, s.Name) {
			ops = append(ops, kv.Nested(kv.SetIfAbsent(schema.StorePrefix+s.Name, string(kv.EncodeJSON(locate(s))))))
		}
	}
	return ops
}

// locator returns what gives a server's entry its present address.
func (from Source) locator(recorded []actor.StoreServer) func(actor.StoreServer) actor.StoreServer {
	if from.Locate == nil {
		return func(s actor.StoreServer) actor.StoreServer { return s }
	}
	return from.Locate(recorded)
}

func hasServer(servers []actor.StoreServer, name string) bool {
	return slices.ContainsFunc(servers, func(s actor.StoreServer) bool { return s.Name == name })
}

// goneKeyFor returns the schema.GoneKey that a key calls for, if any. A loan or a note may be all that is left of a deleted owner,
// whose packs are still in the store.
func goneKeyFor(key string) string {
	for _, prefix := range []string{schema.LoanPrefix, schema.GarbagePrefix, schema.GonePrefix} {
		if rest, ok := strings.CutPrefix(key, prefix); ok && len(rest) >= len(actor.UID{}) {
			return schema.GoneKey(actor.UID([]byte(rest)))
		}
	}
	return ""
}

// rebuildRules says what each key becomes in a new generation. A key that it does not know stays as it is.
type rebuildRules struct {
	Contents
	floor  uint64 // floor is where the new generation's fences, epochs and seqs begin.
	unused uint64 // unused is how many of those just below floor no registry has given out.
	now    time.Time
	// stores collects the store servers, which are written last.
	stores []actor.StoreServer
	logs   oldLogs
	whole  bool      // whole is as in Source.
	backup time.Time // backup is set if the keys are from the backup of that time.
	// mayLackChanges is set if the catalog may have lost confirmed changes. Otherwise it has the latest of every expiry and timeout.
	mayLackChanges bool
}

// spares reports whether a timer that deletes must only pause its actor, because it may have been put off since.
// A restore keeps expiries and retentions, which an operator can put off before the release. E2B's timeouts are too short.
func (p *rebuildRules) spares(timer string) bool {
	return p.mayLackChanges || !p.backup.IsZero() && timer != expiryTimer && timer != retentionTimer
}

// apply returns the write for one key, or nil if the key is dropped.
func (p *rebuildRules) apply(c kv.Change) (*pb.RequestOp, error) {
	row := &mvccpb.KeyValue{Key: []byte(c.Key), Value: c.Value}
	is := func(prefix string) bool { return strings.HasPrefix(c.Key, prefix) }
	switch {
	case c.Key == schema.ClusterKey, c.Key == schema.FloorKey, is(schema.GonePrefix):
		return nil, nil // The rebuild writes these itself.

	case is(schema.FamilyPrefix):
		// The catalog may have missed a family's last actors, so the lack of a record no longer proves that one was deleted.
		return kv.Put(c.Key, []byte(schema.RebuiltFamily)), nil

	case is(schema.RecordPrefix):
		rec, err := decodeRecord(row)
		p.Actors++
		if rec.Held() {
			p.logs.held[rec.Holder] = append(p.logs.held[rec.Holder], rec)
		}
		return kv.Put(c.Key, encodeRecord(p.record(rec), stamp{})), err

	case is(schema.LogPrefix):
		p.logs.keys[c.Key] = row
		return nil, nil

	case is(schema.TemplatePrefix):
		p.Templates++
	case p.whole && is(schema.WorkspacePrefix):
		// No client has connected since.
	case !p.mayLackChanges && (is(schema.ExpiringPrefix) || is(schema.LabellingPrefix)):
		// The service clock goes on from where it stood, so the outage puts each expiry off.

	case is(schema.TimersPrefix):
		set, err := kv.DecodeJSON[timerSet](row)
		for i, t := range set.Timers {
			if t.Do == actor.DoDelete && p.spares(t.Name) {
				set.Timers[i].Do = actor.DoPause
			}
		}
		return kv.Put(c.Key, kv.EncodeJSON(set)), err

	case is(schema.WorkspacePrefix):
		w, err := kv.DecodeJSON[Workspace](row)
		w.Spared = w.Spared || p.spares(timeoutTimer)
		if p.spares(retentionTimer) {
			w.Retention = 0
		}
		w.skipClients(p.now)
		return kv.Put(c.Key, kv.EncodeJSON(w)), err

	case is(schema.ExpiringPrefix):
		return nil, nil

	case is(schema.LabellingPrefix):
		// The expiry's timer no longer deletes the actor, as above.
		l, err := decodeLabelling(row)
		l.Expires = time.Time{}
		return kv.Put(c.Key, kv.EncodeJSON(l)), err

	case is(schema.GarbagePrefix) && !strings.HasSuffix(c.Key, schema.DeletedSuffix):
		// A note's key has a revision in it. Revisions may start again, and a new note must not take an old one's key.
		return kv.Put(c.Key+"r", c.Value), nil

	case is(schema.StorePrefix):
		s, err := kv.DecodeJSON[actor.StoreServer](row)
		p.stores = append(p.stores, s)
		return nil, err
	}
	return kv.Put(c.Key, c.Value), nil
}
