package kv

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/logmark"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// memberCheckTimeout is how long a member has to show that it serves.
const memberCheckTimeout = 2 * time.Second

// Members asks each member for its state. A member serves if it votes, and has all that is committed.
func (r *Client) Members(ctx context.Context) ([]actor.Member, error) {
	list, err := Call(ctx, r.pool, func(ctx context.Context, c *grpc.ClientConn) (*pb.MemberListResponse, error) {
		return pb.NewClusterClient(c).MemberList(ctx, &pb.MemberListRequest{Linearizable: true})
	})
	if err != nil {
		return nil, err
	}
	members := make([]actor.Member, len(list.Members))
	var asking sync.WaitGroup
	for i, m := range list.Members {
		asking.Go(func() { members[i] = r.describeMember(ctx, m) })
	}
	asking.Wait()
	slices.SortFunc(members, func(a, b actor.Member) int { return cmp.Compare(a.Name, b.Name) })
	if len(members)%2 == 0 {
		// A registry has an odd number of members, so one is missing.
		members = append(members, actor.Member{
			Role:    "registry",
			State:   "down",
			Problem: "a member has been removed, and has not yet joined again",
		})
	}
	return members, nil
}

func (r *Client) describeMember(ctx context.Context, m *pb.Member) actor.Member {
	addr := strings.TrimPrefix(cmp.Or(m.ClientURLs...), "https://")
	own, err := r.memberStatus(ctx, m, addr)
	member := actor.Member{
		Role:  "registry",
		Name:  m.Name,
		Addr:  addr,
		State: "serving",
	}
	if err != nil {
		member.State = "down"
		member.Problem = status.Convert(err).Message()
		return member
	}
	member.Size = logmark.Room
	member.Free = max(0, logmark.Room-own.DbSizeInUse)
	if own.Leader == m.ID {
		member.State = "leading"
	}
	return member
}

// memberStatus returns a member's own status, once it has served a linearizable read.
func (r *Client) memberStatus(ctx context.Context, m *pb.Member, addr string) (*pb.StatusResponse, error) {
	if m.IsLearner || addr == "" {
		return nil, errors.New("it is catching up, and has no vote yet")
	}
	c, err := r.pool.dialAside(addr)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, memberCheckTimeout)
	defer cancel()
	if _, err := pb.NewKVClient(c).Range(ctx, Get(schema.IdentityKey).GetRequestRange()); err != nil {
		return nil, err
	}
	return pb.NewMaintenanceClient(c).Status(ctx, &pb.StatusRequest{})
}
