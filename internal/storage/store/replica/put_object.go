package replica

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

// The slower servers of a set get trailFor to finish a put that has returned. One that has maxTrailing
// such puts gets no more, and repair brings it what it lacks. Both are judgements.
const (
	trailFor    = 5 * time.Second
	maxTrailing = 32
)

// putObject makes an object's copies in every set that is in use.
func (s *Store) putObject(ctx context.Context, q store.Quorum, id actor.PackID, data []byte) error {
	for {
		l := s.knownLayout(ctx, q)
		var putting errgroup.Group
		for i, set := range l.sets() {
			putting.Go(func() error {
				if set.ID != 0 && len(set.Names) < setSize && !q.SettleForTwo {
					return s.putInSmallSet(ctx, q, set, i < len(l.proposed), id, data)
				}
				return s.putInSet(ctx, q, set, id, data)
			})
		}
		failure := putting.Wait()
		if s.layout.Load() != l {
			continue
		}
		stands, err := s.stands(ctx, q, l) // A failure, too, may be that of a set which is no longer in use.
		switch {
		case failure != nil && (stands || err != nil):
			return failure
		case stands || err != nil:
			return err
		}
	}
}

func (s *Store) putInSet(ctx context.Context, q store.Quorum, set store.ServerSet, id actor.PackID, data []byte) error {
	if set.ID == 0 {
		return s.putCopies(ctx, q, s.Servers().Order(seaweed.CatalogGroup), id, data, new([]actor.StoreServer))
	}
	members, unknown := s.Servers().named(set.Names)
	if len(unknown) > 0 { // The rule for two copies counts the set's machines.
		q.SettleForTwo = false
	}
	open := slices.DeleteFunc(slices.Clone(members), func(s *Server) bool { return s.Silent() || s.trailing.Load() >= maxTrailing })
	sound := slices.DeleteFunc(slices.Clone(open), func(s *Server) bool { return s.failedObject.Load() })
	if len(sound) < Copies || q.SettleForTwo && len(set.Names) < setSize {
		// Retiring servers stay in the set until it has moved, and the move needs them.
		for i, member := range members {
			staying := *member
			staying.Retiring = false
			members[i] = &staying
		}
		return s.putCopies(ctx, q, members, id, data, new([]actor.StoreServer))
	}
	if failures := putOnQuickest(ctx, open, id, data); failures != nil {
		return cmp.Or(ctx.Err(), putError(members, failures))
	}
	return nil
}

// putOnQuickest writes to all the servers, and returns nil once three have synced. Otherwise it returns their errors, by name.
func putOnQuickest(ctx context.Context, servers Servers, id actor.PackID, data []byte) map[string]error {
	data = bytes.Clone(data)
	writing, cancel := context.WithCancel(context.WithoutCancel(ctx))
	answers := make(chan answer, len(servers))
	for _, server := range servers {
		go func() { answers <- answer{server: server, err: server.put(writing, id, data)} }()
	}
	// A wrapped key must not arrive after it has been erased.
	kind := store.ObjectIn(id).Kind
	waitsForAll := kind == store.KindKey || kind == store.KindKeyProposal

	failures := map[string]error{}
	awaited := slices.Clone(servers)
	synced := 0
	stop := context.AfterFunc(ctx, cancel)
	for len(awaited) > 0 && (synced < Copies || waitsForAll) {
		a := <-answers
		awaited = slices.DeleteFunc(awaited, func(s *Server) bool { return s == a.server })
		failures[a.server.Name] = a.err
		synced += count(a.err == nil)
	}
	stop()
	go trail(awaited, answers, cancel)
	if synced < Copies {
		return failures
	}
	return nil
}

// trail waits for the writes that a put has left behind, and cancels them after trailFor.
func trail(awaited Servers, answers <-chan answer, cancel func()) {
	defer cancel()
	defer time.AfterFunc(trailFor, cancel).Stop()
	for _, server := range awaited {
		server.trailing.Add(1)
	}
	for range awaited {
		a := <-answers
		a.server.trailing.Add(-1)
		a.server.failedObject.Store(a.err != nil)
	}
}
