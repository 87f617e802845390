package storelist

import (
	"context"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry/kv"
	"github.com/torpor-dev/torpor/internal/registry/schema"
)

// A rebuild may be told to go on without some store servers, or may be given a list that omits them. If one returns with a part of
// the catalog that the rebuild never read, confirmed work has been lost. So each rebuild records its Gap, each server compares its
// own disk with that, and a server that is ahead says so here, for `torpor ready` to report.

// Gap is the numbers of the catalog's objects that a rebuild has skipped.
type Gap struct {
	// After is the last number of the generation that was read. Before is the first of the new one. Neither is in the gap.
	After, Before uint64
	// Heard names the servers that answered. An object in the gap that one of them has came too late to be confirmed.
	Heard []string
}

// InAGap reports whether an object's number is in one of the gaps.
func InAGap(gaps []Gap, number uint64) bool {
	return slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.After < number && number < gap.Before })
}

// RecordGap is called by a rebuild, before it saves the registry. Later rebuilds keep the record.
func (ss Stores) RecordGap(ctx context.Context, gap Gap) error {
	_, err := ss.r.Run(ctx, kv.Put(schema.GapPrefix+schema.BigEndian(gap.Before), kv.EncodeJSON(gap)))
	return err
}

// Gaps returns the gap of every rebuild so far.
func (ss Stores) Gaps(ctx context.Context) ([]Gap, error) {
	resp, err := ss.r.Read(ctx, kv.GetSpan(schema.Prefixed(schema.GapPrefix)))
	if err != nil {
		return nil, err
	}
	return kv.DecodeAll(kv.All(resp, 0), kv.DecodeJSON[Gap])
}

// SetAhead records whether a store server has an object in a gap. The server need not be listed.
func (ss Stores) SetAhead(ctx context.Context, s actor.StoreServer, ahead bool) error {
	op := kv.Del(schema.AheadPrefix + s.Name)
	if ahead {
		op = kv.Put(schema.AheadPrefix+s.Name, []byte(s.Addr))
	}
	_, err := ss.r.Run(ctx, op)
	return err
}

// Ahead returns the name and the address of each server that has said so with SetAhead.
func (ss Stores) Ahead(ctx context.Context) ([]actor.StoreServer, error) {
	return ss.addressesUnder(ctx, schema.AheadPrefix)
}

// addressesUnder returns the store servers whose names follow a prefix, in keys whose values are their addresses.
func (ss Stores) addressesUnder(ctx context.Context, prefix string) (servers []actor.StoreServer, err error) {
	resp, err := ss.r.Read(ctx, kv.GetSpan(schema.Prefixed(prefix)))
	if err != nil {
		return nil, err
	}
	for _, row := range kv.All(resp, 0) {
		servers = append(servers, actor.StoreServer{Name: strings.TrimPrefix(string(row.Key), prefix), Addr: string(row.Value)})
	}
	return servers, nil
}
