package daemon

import (
	"context"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/node/peer"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog/gather"
)

// outputKey returns the key that encrypts a crashed guest's output in the registry. To change its label would change the key.
func (d *daemon) outputKey() guestlog.Key {
	key := d.packKey.Derive("last words")
	return key[:]
}

// liveOutput tells another node what one of this node's guests has written.
func (d *daemon) liveOutput(q peer.OutputRange) ([]guestlog.Chunk, error) {
	ctx, cancel := context.WithTimeout(d.lifetime, d.Lease)
	defer cancel()
	return d.node.Output(ctx, q.UID, q.Fence, q.From)
}

// logSources returns the three places that an actor's output is read from: its holder, its checkpoint, and the registry.
func (d *daemon) logSources(dialer *peer.Dialer) gather.Sources {
	key := d.outputKey()
	return gather.Sources{
		Lookup: d.router.Lookup,
		Live: func(ctx context.Context, rec actor.Record, from guestlog.Position) ([]guestlog.Chunk, error) {
			if rec.Holder == d.self.Holder {
				return d.node.Output(ctx, rec.UID, rec.Fence, from)
			}
			addr, err := d.addrOf(rec.Holder)
			if err != nil {
				return nil, err
			}
			return peer.OutputQuestion.Ask(ctx, dialer, addr, peer.OutputRange{UID: rec.UID, Fence: rec.Fence, From: from})
		},
		Saved: func(ctx context.Context, rec actor.Record) ([]guestlog.Chunk, error) {
			return checkpoint.Output(ctx, d.tiered, d.packKey, rec.UID, rec.Head.Root)
		},
		CrashOutput: func(ctx context.Context, rec actor.Record) ([]guestlog.Chunk, error) {
			sealed, err := d.registry.Actors().CrashOutput(ctx, rec)
			if err != nil {
				return nil, err
			}
			return key.Open(rec.UID, sealed)
		},
		AwaitRecorded: d.registry.AwaitRecorded,
	}
}
