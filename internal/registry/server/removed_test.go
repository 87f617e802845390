package server

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
)

// etcd stops by itself when it hears that it has been removed, and closes its database.
func TestAMemberThatIsRemovedWhileItReadsJoinsAfresh(t *testing.T) {
	members, _ := three(t)
	victim := members[1]
	connect := func(p *process) *grpc.ClientConn {
		conn := must(grpc.NewClient(p.cfg.Listen, grpc.WithTransportCredentials(credentials.NewTLS(keys.TLS())), grpc.WithNoProxy()))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	other := pb.NewClusterClient(connect(members[0]))
	for range 3 {
		id := victim.id()
		kv := pb.NewKVClient(connect(victim))
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				for err := error(nil); err == nil; {
					_, err = kv.Range(ctx, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Serializable: true})
				}
			})
		}
		panicked := func() bool { return victim.log.has(errors.New("panic:")) }
		eventually(t, "it has joined afresh, or has ended", func() bool {
			try, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			_, _ = other.MemberRemove(try, &pb.MemberRemoveRequest{ID: id}) // Its new id shows that this has worked.
			now := victim.status().GetHeader().GetMemberId()
			return panicked() || now != 0 && now != id
		})
		cancel()
		readers.Wait()
		if panicked() {
			t.Fatal("the member's process has ended with a panic")
		}
	}
}
