package registry

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/policy/ownership"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// Lost returns every range of requests that rollbacks had undone, as of rec.
func (as Actors) Lost(ctx context.Context, rec actor.Record) ([]actor.SeqRange, error) {
	rec, err := as.WithLostPages(ctx, rec)
	return rec.Lost, err
}

// WithLostPages returns rec with all of its Lost and InPart, in order. The result is for reading, and not for a step.
func (as Actors) WithLostPages(ctx context.Context, rec actor.Record) (actor.Record, error) {
	var earlier actor.LostPage
	if rec.LostPages > 0 {
		pages, err := as.lostPages(ctx, rec)
		if err != nil {
			return actor.Record{}, err
		}
		for _, page := range pages {
			earlier.Lost = append(earlier.Lost, page.Lost...)
			earlier.InPart = append(earlier.InPart, page.InPart...)
		}
	}
	rec.Lost = actor.Disjoint(append(earlier.Lost, rec.Lost...)) // A rewind before format 9 could list a request twice.
	rec.InPart = actor.Disjoint(append(earlier.InPart, rec.InPart...))
	return rec, nil
}

func (as Actors) lostPages(ctx context.Context, rec actor.Record) ([]actor.LostPage, error) {
	resp, err := as.r.Read(ctx, kv.GetSpan(schema.Span{From: schema.LostKey(rec.UID, 0), To: schema.LostKey(rec.UID, rec.LostPages)}))
	if err != nil {
		return nil, err
	}
	if uint64(len(kv.All(resp, 0))) != rec.LostPages { // The pages are deleted only with the actor.
		return nil, noActor(rec.ID)
	}
	return kv.DecodeAll(kv.All(resp, 0), decodeLost)
}

// earlierLostPages returns the keys of the pages that an actor has before a step.
func earlierLostPages(s ownership.Step) schema.Span {
	count := s.Record.LostPages
	if s.LostPage != nil {
		count--
	}
	return schema.Span{From: schema.LostKey(s.Record.UID, 0), To: schema.LostKey(s.Record.UID, count)}
}

// rewindLostPages returns the writes that a rewind makes to its earlier pages. They lose the requests that it brings back, and those that
// are listed again later. They lose all that are undone in part, since the step has the whole of that list.
func rewindLostPages(kvs []*mvccpb.KeyValue, s ownership.Step) (ops []*pb.RequestOp, _ error) {
	pages, err := kv.DecodeAll(kvs, decodeLost)
	if err != nil {
		return nil, err
	}
	elsewhere := slices.Concat(s.Rewind.Held, s.Record.Lost)
	if s.LostPage != nil {
		elsewhere = append(elsewhere, s.LostPage.Lost...)
	}
	for i, page := range slices.Backward(pages) {
		if len(page.Lost)+len(page.InPart) == 0 {
			continue
		}
		rest := actor.Without(actor.Disjoint(page.Lost), elsewhere)
		elsewhere = append(elsewhere, rest...)
		if len(page.InPart) > 0 || !slices.Equal(rest, page.Lost) {
			ops = append(ops, kv.Put(string(kvs[i].Key), encodeLost(actor.LostPage{Lost: rest})))
		}
	}
	return ops, nil
}
