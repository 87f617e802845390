package registry

import (
	"context"
	"net"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// slowMember passes calls on to a real member, and takes its time over each transaction.
type slowMember struct {
	pb.UnimplementedKVServer
	pb.UnimplementedClusterServer
	real *Registry
}

func (m slowMember) Txn(ctx context.Context, t *pb.TxnRequest) (*pb.TxnResponse, error) {
	time.Sleep(2200 * time.Millisecond)
	return m.real.Pool().Txn(ctx, t)
}

func (slowMember) MemberList(context.Context, *pb.MemberListRequest) (*pb.MemberListResponse, error) {
	return &pb.MemberListResponse{}, nil
}

// Any other call succeeds at this speed.
func TestAClientConnectsToARegistryWhoseWritesAreSlow(t *testing.T) {
	r, ctx := start(t)
	port := must(net.Listen("tcp", "127.0.0.1:0"))
	slow := grpc.NewServer(grpc.Creds(credentials.NewTLS(keys.TLS())))
	pb.RegisterKVServer(slow, slowMember{real: r})
	pb.RegisterClusterServer(slow, slowMember{})
	go slow.Serve(port)
	defer slow.Stop()

	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	other, err := Connect(ctx, []string{port.Addr().String()}, keys, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	equal(t, "the cluster", other.Identity(), r.Identity())
}
