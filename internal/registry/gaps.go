package registry

import (
	"context"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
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
func (r *Registry) RecordGap(ctx context.Context, gap Gap) error {
	_, err := r.run(ctx, put(gapPrefix+be64(gap.Before), encodeJSON(gap)))
	return err
}

// Gaps returns the gap of every rebuild so far.
func (r *Registry) Gaps(ctx context.Context) ([]Gap, error) {
	resp, err := r.read(ctx, getSpan(prefixed(gapPrefix)))
	if err != nil {
		return nil, err
	}
	return decodeAll(all(resp, 0), decodeJSON[Gap])
}

// SetAhead records whether a store server has an object in a gap. The server need not be listed.
func (ss Stores) SetAhead(ctx context.Context, s actor.StoreServer, ahead bool) error {
	op := del(aheadPrefix + s.Name)
	if ahead {
		op = put(aheadPrefix+s.Name, []byte(s.Addr))
	}
	_, err := ss.r.run(ctx, op)
	return err
}

// Ahead returns the name and the address of each server that has said so with SetAhead.
func (ss Stores) Ahead(ctx context.Context) ([]actor.StoreServer, error) {
	return ss.r.addressesUnder(ctx, aheadPrefix)
}

// addressesUnder returns the store servers whose names follow a prefix, in keys whose values are their addresses.
func (r *Registry) addressesUnder(ctx context.Context, prefix string) (servers []actor.StoreServer, err error) {
	resp, err := r.read(ctx, getSpan(prefixed(prefix)))
	if err != nil {
		return nil, err
	}
	for _, kv := range all(resp, 0) {
		servers = append(servers, actor.StoreServer{Name: strings.TrimPrefix(string(kv.Key), prefix), Addr: string(kv.Value)})
	}
	return servers, nil
}
