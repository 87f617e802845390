package storelist

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// MarkRetiring sets or clears the Retiring flag of a server that is listed. It refuses to leave fewer than copies servers that stay.
// It is one step, so it cannot list a server again that has been removed meanwhile, and two retirements cannot count on each other.
func (ss Stores) MarkRetiring(ctx context.Context, name string, retiring bool, copies int) error {
	return ss.markStore(ctx, name, func(servers []actor.StoreServer) (actor.StoreServer, error) {
		s, err := marked(servers, name, retiring, copies)
		s.Abandoned = 0
		return s, err
	})
}

// ErrStoresChanged is returned by MarkRetiringAmong.
var ErrStoresChanged = errors.New("the list of store servers has changed")

// MarkRetiringAmong is MarkRetiring for a caller that has judged by a result of List. It returns ErrStoresChanged
// if that list is out of date.
func (ss Stores) MarkRetiringAmong(ctx context.Context, name string, listed []actor.StoreServer, copies int) error {
	return ss.markStore(ctx, name, func(servers []actor.StoreServer) (actor.StoreServer, error) {
		if !slices.Equal(servers, listed) {
			return actor.StoreServer{}, ErrStoresChanged
		}
		s, err := marked(servers, name, true, copies)
		s.Abandoned = 0
		return s, err
	})
}

// Abandon is MarkRetiring for a retirement that the cluster begins by itself. It leaves one that has begun as it is.
func (ss Stores) Abandon(ctx context.Context, name string, now time.Time, copies int) error {
	return ss.markStore(ctx, name, func(servers []actor.StoreServer) (actor.StoreServer, error) {
		s, err := marked(servers, name, true, copies)
		if !slices.Contains(servers, s) {
			s.Abandoned = now.Unix()
		}
		return s, err
	})
}

// markStore writes the entry that change returns for the named server, provided that no server's has changed meanwhile.
func (ss Stores) markStore(ctx context.Context, name string, change func([]actor.StoreServer) (actor.StoreServer, error)) error {
	ours := rand.Text()
	reads := kv.Do(kv.Get(schema.StoresChangedKey), kv.GetSpan(schema.Prefixed(schema.StorePrefix)))
	resp, err := ss.r.Read(ctx, reads...)
	for err == nil && string(kv.One(resp, 0).GetValue()) != ours {
		var servers []actor.StoreServer
		if servers, err = kv.DecodeAll(kv.All(resp, 1), kv.DecodeJSON[actor.StoreServer]); err != nil {
			return err
		}
		var s actor.StoreServer
		if s, err = change(servers); err != nil {
			return err
		}
		resp, err = ss.r.Txn(ctx, &pb.TxnRequest{
			Compare: kv.When(kv.Unchanged(schema.StoresChangedKey, kv.One(resp, 0).GetModRevision())),
			Success: kv.Do(kv.Put(schema.StorePrefix+name, kv.EncodeJSON(s)), kv.Put(schema.StoresChangedKey, []byte(ours))),
			Failure: reads,
		})
		if resp.GetSucceeded() {
			break
		}
	}
	return err
}

// Stay reports whether each of the servers is listed at its address as of now, and is not retiring.
//
// Preconditions: len(servers) > 0.
func (ss Stores) Stay(ctx context.Context, servers []actor.StoreServer) (bool, error) {
	var gets []*pb.RequestOp
	for _, s := range servers {
		gets = append(gets, kv.Get(schema.StorePrefix+s.Name))
	}
	resp, err := ss.r.Read(ctx, gets...)
	if err != nil {
		return false, err
	}
	for i, s := range servers {
		row := kv.One(resp, i)
		if row == nil {
			return false, nil
		}
		if listed, err := kv.DecodeJSON[actor.StoreServer](row); err != nil || listed.Retiring || listed.Addr != s.Addr {
			return false, err
		}
	}
	return true, nil
}

// marked returns the entry that MarkRetiring writes.
func marked(servers []actor.StoreServer, name string, retiring bool, copies int) (s actor.StoreServer, err error) {
	var names []string
	staying := map[string]bool{} // Servers with one address count as one.
	for _, other := range servers {
		names = append(names, other.Name)
		if other.Name != name && !other.Retiring {
			staying[cmp.Or(other.Addr, other.Name)] = true
		}
	}
	i := slices.Index(names, name)
	switch {
	case i < 0:
		return s, fmt.Errorf("there is no store server named %s, only %q", name, names)
	case retiring && len(staying) < copies:
		return s, fmt.Errorf("that would leave %d store servers for %d copies: add one first", len(staying), copies)
	}
	s = servers[i]
	switch {
	case !retiring:
		s = s.WithRetirementOf(actor.StoreServer{})
	case !s.Retiring:
		s.Retirement = rand.Text()
	}
	s.Retiring = retiring
	return s, nil
}
