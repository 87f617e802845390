package storelist

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/auth/trust"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
	"github.com/torpor-dev/torpor/internal/support/wait"
)

// The catalog moves to servers that are added, and a list from before that leads only to an old catalog. So every store server
// keeps the latest list that it has seen, and a rebuild asks for that. A rebuild cannot ask a server that it has never heard of,
// so a server also announces its list to any registry that omits a part of it.

// pausePerServer, times the number of servers, is added to the time between two looks, since each server reads the whole list.
const pausePerServer = 5 * time.Millisecond

// KeepStoreList follows the list of store servers for the one at addr, which has kept so far, until ctx ends.
// It calls save after each change, and again until that succeeds. Like KeepAnnouncing, it outlives the registry's contents.
func KeepStoreList(
	ctx context.Context, addrs []string, keys *trust.Keys, addr string, kept actor.StoreList, save func(actor.StoreList) error,
) error {
	p, err := kv.NewBarePool(addrs, keys)
	if err != nil {
		return err
	}
	defer p.Close()
	saved := kept
	var last listLook
	for ; ctx.Err() == nil; wait.Sleep(ctx, announcePause+time.Duration(len(kept.Servers))*pausePerServer) {
		previous := last // An attempt may outlast its call.
		look, err := kv.Call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (listLook, error) { return lookAtList(ctx, c, previous) })
		if err != nil {
			continue
		}
		last = look
		kept = kept.After(look.list, addr)
		same := kept.Cluster == saved.Cluster && kept.Generation == saved.Generation && slices.Equal(kept.Servers, saved.Servers)
		if !same && save(kept) == nil {
			saved = kept
		}
		omitted := slices.ContainsFunc(kept.Servers, func(s actor.StoreServer) bool { return !look.list.Has(s.Addr) })
		if omitted {
			if announceList(ctx, p, kept) != nil {
				continue
			}
		}
		look.awaitChange(ctx)
	}
	return nil
}

// listLook is what one member has said of the store servers.
type listLook struct {
	list     actor.StoreList
	from     *grpc.ClientConn
	revision int64
	change   string // change names the registry and the latest change to its list.
}

// getListsDate returns the reads that date a list. datedIn decodes a response that begins with them.
func getListsDate() []*pb.RequestOp {
	return kv.Do(kv.Get(schema.ClusterKey), kv.Get(schema.GenerationKey), kv.Get(schema.MarkKey))
}

func datedIn(resp *pb.TxnResponse) actor.StoreList {
	list := actor.StoreList{Cluster: string(kv.One(resp, 0).GetValue()), Reached: kv.DecodeMark(kv.One(resp, 2).GetValue()).Reached}
	if generation := kv.One(resp, 1); generation != nil {
		list.Generation = binary.BigEndian.Uint64(generation.Value)
	}
	return list
}

// lookAtList reads the list and its date at one revision. It spares the member the list itself if that is as in previous.
func lookAtList(ctx context.Context, c *grpc.ClientConn, previous listLook) (listLook, error) {
	gets := append(getListsDate(), kv.Get(schema.IdentityKey), kv.Get(schema.StoresChangedKey), kv.Get(schema.FormatKey))
	read := func(gets ...*pb.RequestOp) (listLook, *pb.TxnResponse, error) {
		resp, err := pb.NewKVClient(c).Txn(ctx, &pb.TxnRequest{Success: gets})
		if err != nil {
			return listLook{}, nil, err
		}
		_, _ = kv.FormatIn(kv.One(resp, 5)) // A store server goes on serving in a cluster of a later format.
		change := string(kv.One(resp, 3).GetValue()) + " " + string(kv.One(resp, 4).GetValue())
		return listLook{list: datedIn(resp), from: c, revision: resp.Header.Revision, change: change}, resp, nil
	}
	look, _, err := read(gets...)
	if err != nil || look.change == previous.change {
		look.list.Servers = previous.list.Servers
		return look, err
	}
	look, resp, err := read(append(gets, kv.GetSpan(schema.Prefixed(schema.StorePrefix)))...)
	if err == nil {
		look.list.Servers, err = kv.DecodeAll(kv.All(resp, len(gets)), kv.DecodeJSON[actor.StoreServer])
	}
	return look, err
}

// awaitChange returns once the list has changed or got a date, the connection has broken, or announceEvery has passed.
func (l listLook) awaitChange(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, announceEvery)
	defer cancel()
	stream, err := pb.NewWatchClient(l.from).Watch(ctx)
	if err != nil {
		return
	}
	create := &pb.WatchCreateRequest{Key: []byte(schema.StoresChangedKey), StartRevision: l.revision + 1}
	if l.list.Reached == 0 {
		create.Key = []byte(schema.MarkKey)
	}
	// If Send fails, Recv does too.
	_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	for {
		if resp, err := stream.Recv(); err != nil || resp.Canceled || len(resp.Events) > 0 {
			return
		}
	}
}

// announceList puts a list under a hash of its servers, so a thousand servers that agree leave one key. The latest date stays.
func announceList(ctx context.Context, p *kv.Pool, list actor.StoreList) error {
	sum := sha256.Sum256(append(kv.EncodeJSON(list.Servers), list.Cluster...))
	key := schema.StoreListPrefix + string(sum[:16])
	date := schema.BigEndian(list.Generation) + schema.BigEndian(uint64(list.Reached))
	isAsLate := &pb.Compare{
		Key: []byte(key), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Value{Value: []byte(date)},
	}
	announcement := &pb.TxnRequest{Compare: kv.When(isAsLate), Failure: kv.Do(kv.Put(key, append([]byte(date), kv.EncodeJSON(list)...)))}
	_, err := kv.Call(ctx, p, func(ctx context.Context, c *grpc.ClientConn) (*pb.TxnResponse, error) {
		return pb.NewKVClient(c).Txn(ctx, announcement)
	})
	return err
}

// dateBytes is the length of the date with which an announced list begins.
const dateBytes = 16

// Lists returns the registry's own list of store servers, and the lists that servers have announced to it.
func (ss Stores) Lists(ctx context.Context) (own actor.StoreList, announced []actor.StoreList, err error) {
	resp, err := ss.r.Read(ctx, append(getListsDate(), kv.GetSpan(schema.Prefixed(schema.StorePrefix)),
		kv.GetSpan(schema.Prefixed(schema.StoreListPrefix)))...)
	if err != nil {
		return own, nil, err
	}
	own = datedIn(resp)
	if own.Servers, err = kv.DecodeAll(kv.All(resp, 3), kv.DecodeJSON[actor.StoreServer]); err != nil {
		return own, nil, err
	}
	announced, err = kv.DecodeAll(kv.All(resp, 4), func(row *mvccpb.KeyValue) (actor.StoreList, error) {
		return kv.DecodeJSON[actor.StoreList](&mvccpb.KeyValue{Key: row.Key, Value: row.Value[min(dateBytes, len(row.Value)):]})
	})
	return own, announced, err
}
