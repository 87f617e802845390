package server

import (
	"context"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

// failAtElections fails the calls in progress when a new leader is known. A write that was forwarded to the
// old one is probably lost, and etcd would let it time out. Clients could then only keep sending copies.
func failAtElections(ctx context.Context, s interface{ LeaderChangedNotify() <-chan struct{} }) grpc.UnaryServerInterceptor {
	var term atomic.Pointer[context.Context] // term is a context that ends when the leader next changes.
	begin := func() (changed <-chan struct{}, end func()) {
		changed = s.LeaderChangedNotify()
		next, end := context.WithCancel(context.Background())
		term.Store(&next)
		return changed, end
	}
	changed, end := begin()
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
			endLast := end
			changed, end = begin()
			endLast()
		}
	}()
	return func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stop := context.AfterFunc(*term.Load(), cancel)
		resp, err := handle(ctx, req)
		leaderChanged := !stop()
		if leaderChanged && err != nil {
			err = rpctypes.ErrGRPCLeaderChanged
		}
		return resp, err
	}
}
