package router

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
)

// A wake from packs needs the actor's record, and a read takes longer than a trip to a node. So a request
// does not read it again merely because a node has declined the wake.
//
// Such a record was still read after the request arrived, so an error may be drawn from it. If it has changed since,
// the activation fails and the attempt is turned back as stale, just as when it changes during any other attempt.

// readingLasts is for how long a reading may serve another attempt. It is a judgement, and covers one round of declines.
const readingLasts = 100 * time.Millisecond

// A reading is one read of an actor's record.
type reading struct {
	rec   actor.Record
	err   error
	ended time.Time
}

// readings is what one request has read.
type readings struct {
	latest reading
	// stands is set if the last attempt has shown nothing against the latest reading.
	stands bool
}

// readRecord returns the actor's record, as the registry had it at some time since the request arrived.
func (rr *routedRequest) readRecord(ctx context.Context) (actor.Record, error) {
	r := rr.router
	if !rr.readings.showSleeper(r.readingLasts) {
		began := time.Now()
		rec, err := r.Lookup(ctx, rr.ID)
		rr.noteIfStalled(began)
		rr.readings = readings{latest: reading{rec, err, time.Now()}}
	}
	rr.readings.stands = false
	read := rr.readings.latest
	if why, ok := errors.AsType[unreaped](read.err); ok {
		rr.obstacle = why.Error()
	}
	if read.err != nil {
		rr.obstacle = cmp.Or(rr.obstacle, "the registry could not be reached")
		return read.rec, read.err
	}
	return r.cacheRecord(rr.queue, read.rec), nil
}

// showSleeper reports whether the latest reading stands, is no older than maxAge, and found the actor with no holder.
func (rs *readings) showSleeper(maxAge time.Duration) bool {
	if !rs.stands {
		return false
	}
	read := rs.latest
	return !read.ended.IsZero() && time.Since(read.ended) < maxAge && read.err == nil && !read.rec.Held()
}
