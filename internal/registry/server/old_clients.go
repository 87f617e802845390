package server

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
)

// lastUnnamedFormat is the last format whose clients do not name it. So a client that names none may be of that one.
const lastUnnamedFormat = 8

// refuseEarlierFormats refuses the transactions of a client whose format is earlier than the cluster's. It can do nothing without those.
func refuseEarlierFormats(s *etcdserver.EtcdServer) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if _, isTxn := req.(*pb.TxnRequest); !isTxn {
			return handle(ctx, req)
		}
		own := formatOfClient(ctx)
		if own >= actor.PreviousFormat { // Such a client looks at the cluster's format itself.
			return handle(ctx, req)
		}
		found, err := s.Range(ctx, &pb.RangeRequest{Key: []byte(logmark.FormatKey)})
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		for _, kv := range found.Kvs {
			if format, _ := strconv.Atoi(string(kv.Value)); format > own {
				return nil, status.Error(codes.FailedPrecondition, fmt.Sprintf("the cluster has format %d: %v", format, actor.ErrTooNew))
			}
		}
		return handle(ctx, req)
	}
}

func formatOfClient(ctx context.Context) int {
	for _, agent := range metadata.ValueFromIncomingContext(ctx, "user-agent") {
		first, _, _ := strings.Cut(agent, " ") // gRPC adds its own name.
		if format, err := strconv.Atoi(strings.TrimPrefix(first, logmark.FormatAgent)); err == nil {
			return format
		}
	}
	return lastUnnamedFormat
}

// learnFormat tells this process the cluster's format.
func learnFormat(ctx context.Context, s *etcdserver.EtcdServer) {
	if found, err := s.KV().Range(ctx, []byte(logmark.FormatKey), nil, mvcc.RangeOptions{}); err == nil && len(found.KVs) > 0 {
		format, _ := strconv.ParseUint(string(found.KVs[0].Value), 10, 64)
		actor.NoteClusterFormat(format)
	}
}
