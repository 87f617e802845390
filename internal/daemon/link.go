package daemon

import (
	"context"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// link implements node.Link.
type link struct{ d *daemon }

func (l link) Delay() time.Duration { return l.d.link.Delay() }

func (l link) Near(uid actor.UID) bool { return l.d.DirectReads && !l.d.awayFromPacks(uid) }

func (l link) Fetch(ctx context.Context, rec actor.Record) error {
	if rec.NeedsColdTier() {
		return l.fetchCold(ctx, rec)
	}
	return l.d.runtime.Engine.Fetch(ctx, rec.UID, rec.Head.Root)
}

// linkHasRoom reports whether the link to the store servers can carry bytes that may never be used.
// The node does not measure its link to a folder or a bucket, so it cannot say that of those.
func (d *daemon) linkHasRoom() bool { return d.Store == "" && d.link.HasRoom() }
