package daemon

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// probeTimeout is how long a folder or a bucket may take over one small write. It is a judgement.
const probeTimeout = 3 * time.Second

// membersAndStore is members, and also says whether a folder or a bucket takes saves.
func (d *daemon) membersAndStore(ctx context.Context) ([]actor.Member, error) {
	members, err := d.members(ctx)
	if err != nil {
		return nil, err
	}
	return d.withStoreRefusal(ctx, members)
}

// withStoreRefusal lists the store's folder or bucket as down if it takes no writes. A bucket is not listed otherwise.
func (d *daemon) withStoreRefusal(ctx context.Context, members []actor.Member) ([]actor.Member, error) {
	st, ok := d.store.(store.Prober)
	folder := slices.IndexFunc(members, actor.Member.IsWholeStore)
	if !ok || folder >= 0 && members[folder].Problem != "" {
		return members, nil
	}
	probing, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := st.Probe(probing)
	if err != nil && ctx.Err() != nil { // The caller's time was too short to judge the store.
		return nil, actor.StoreWait{Err: err}
	}
	if err = cmp.Or(err, d.registry.CatalogTrouble()); err == nil {
		return members, nil
	}
	down := actor.Member{Role: "store", Name: actor.FolderStore, Addr: d.Store, State: "down", Problem: "it takes no saves: " + err.Error()}
	if folder >= 0 {
		members[folder] = down
		return members, nil
	}
	down.Name = actor.BucketStore
	down.Addr, _, _ = strings.Cut(d.Store, "?")
	return append(members, down), nil
}
