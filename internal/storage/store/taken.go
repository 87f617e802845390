package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/torpor-dev/torpor/internal/actor"
)

// ErrTaken means that a folder or a bucket has other bytes under the name that was to be put. It has kept them.
var ErrTaken = errors.New("the store has other bytes under that name")

// rivalry is how a folder or a bucket learns that it has another writer. No cluster puts two contents under one name,
// so one that finds its name taken is not alone. Nothing more is then put or deleted through this client.
type rivalry struct {
	found atomic.Pointer[error]
}

// Contested implements Scanner.
func (r *rivalry) Contested() error {
	if found := r.found.Load(); found != nil {
		return *found
	}
	return nil
}

// compare settles a put whose name exists. The put has succeeded if the name holds data, as it does after a repeat.
func (r *rivalry) compare(ctx context.Context, st Store, id actor.PackID, data []byte) error {
	_, err := st.Read(ctx, id, 0, -1, func(stored []byte) error {
		if !bytes.Equal(stored, data) {
			return ErrTaken
		}
		return nil
	})
	if err == nil {
		return nil
	}
	if !errors.Is(err, actor.ErrDamaged) || IsDiskFault(err) {
		return fmt.Errorf("its name exists, and cannot be read: %v", err)
	}
	if hasManyWriters(id) {
		return ErrTaken
	}
	found := fmt.Errorf("%w (%s), so another cluster, or a copy of this one, writes to it: stop that one", ErrTaken, Name(id))
	r.found.CompareAndSwap(nil, &found)
	return found
}

// hasManyWriters reports whether a pack holds a wrapped key or a part of a sandbox build. Every node of a cluster may put
// one of those under the one name, each with a nonce of its own, so other bytes there show no rival.
func hasManyWriters(id actor.PackID) bool {
	kind := ObjectIn(id).Kind
	return IsObject(id) && (kind == KindKey || kind == KindKeyProposal || kind == KindBuild)
}
