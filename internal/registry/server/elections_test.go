package server

import (
	"context"
	"testing"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

type elections chan chan struct{}

func (e elections) LeaderChangedNotify() <-chan struct{} { return <-e }

func TestAnElectionFailsOnlyTheCallsInProgress(t *testing.T) {
	s := make(elections, 2)
	elected := make(chan struct{})
	s <- elected
	s <- nil // there is no other
	intercept := failAtElections(t.Context(), s)
	_, err := intercept(t.Context(), nil, nil, func(ctx context.Context, _ any) (any, error) {
		close(elected)
		<-ctx.Done()
		return nil, ctx.Err()
	})
	if err != rpctypes.ErrGRPCLeaderChanged {
		t.Errorf("a lost write got %v", err)
	}
	compacted := func(context.Context, any) (any, error) { return nil, rpctypes.ErrGRPCCompacted }
	if _, err := intercept(t.Context(), nil, nil, compacted); err != rpctypes.ErrGRPCCompacted {
		t.Errorf("a later call got %v", err)
	}
}
