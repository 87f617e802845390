package server

import (
	"context"
	"encoding/binary"
	"strconv"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

// markWatch follows the catalog's mark for the clients that wait for it, so that they need not ask again and again.
type markWatch struct {
	mu      sync.Mutex
	reached int64
	rose    chan struct{} // rose is closed and replaced when reached is set.
}

// watchMark follows the mark until ctx ends. It knows of none until the next is written, which is within a second.
func watchMark(ctx context.Context, s *etcdserver.EtcdServer) *markWatch {
	w := &markWatch{rose: make(chan struct{})}
	stream := s.Watchable().NewWatchStream()
	_, _ = stream.Watch(ctx, 0, []byte(logmark.MarkKey), nil, 0) // If this fails, each hold lasts until its client's limit.
	context.AfterFunc(ctx, stream.Close)
	go func() {
		for batch := range stream.Chan() {
			for _, e := range batch.Events {
				if len(e.Kv.Value) >= 8 {
					w.set(int64(binary.BigEndian.Uint64(e.Kv.Value)))
				}
			}
		}
	}()
	return w
}

func (w *markWatch) set(reached int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.reached = reached
	close(w.rose)
	w.rose = make(chan struct{})
}

// hold gives a call that has logmark.HoldKey an empty answer, once the mark has reached that revision.
func (w *markWatch) hold(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	values := metadata.ValueFromIncomingContext(ctx, logmark.HoldKey)
	if len(values) == 0 {
		return handle(ctx, req)
	}
	revision, err := strconv.ParseInt(values[0], 10, 64)
	if err != nil {
		return nil, status.Errorf(codes.InvalidArgument, "%s is no revision", logmark.HoldKey)
	}
	for {
		w.mu.Lock()
		reached, rose := w.reached, w.rose
		w.mu.Unlock()
		if reached >= revision {
			return &pb.RangeResponse{Header: &pb.ResponseHeader{}}, nil
		}
		select {
		case <-rose:
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}
