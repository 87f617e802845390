package server

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// removedPanic is etcd's panic in a call that comes between a member's removal and its stop. It holds no lock, and has changed nothing.
const removedPanic = "failed to find local ID in cluster members"

// recoverRemoved turns that panic into an error, and passes any other on. It must be deferred.
func recoverRemoved(err *error) {
	switch p := recover(); p {
	case nil:
	case removedPanic:
		*err = status.Error(codes.Unavailable, "this member has been removed")
	default:
		panic(p)
	}
}

func surviveRemovalInCall(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (_ any, err error) {
	defer recoverRemoved(&err)
	return handle(ctx, req)
}

func surviveRemovalInStream(srv any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) (err error) {
	defer recoverRemoved(&err)
	return handle(srv, stream)
}
