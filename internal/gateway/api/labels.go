package api

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/torpor-dev/torpor/internal/actor"
)

// labellingJSON is what a request sets of an actor's labels and expiry. A label that is null is taken off.
type labellingJSON struct {
	Labels  map[string]*string `json:"labels"`
	TTL     *string            `json:"ttl"`
	Expires *time.Time         `json:"expires"`
}

const labellingShape = `"labels": {"KEY": "VALUE"}, and "ttl": "24h" or "expires": "TIME"`

// never is the ttl of an actor that has no expiry.
const never = "never"

// longestLife keeps an expiry within what a time.Duration holds.
const longestLife = 100 * 365 * 24 * time.Hour

func (j labellingJSON) isZero() bool { return len(j.Labels) == 0 && !j.setsExpiry() }

func (j labellingJSON) setsExpiry() bool { return j.TTL != nil || j.Expires != nil }

// change checks a request, and returns the function that applies it.
func (j labellingJSON) change() (func(*actor.Labelling), error) {
	expires, err := j.expiry(time.Now())
	return func(l *actor.Labelling) {
		for key, value := range j.Labels {
			if value == nil {
				delete(l.Labels, key)
			} else {
				l.Labels[key] = *value
			}
		}
		if j.setsExpiry() {
			l.Expires = expires.UTC().Truncate(time.Millisecond)
		}
	}, err
}

func (j labellingJSON) expiry(now time.Time) (at time.Time, _ error) {
	switch {
	case j.TTL != nil && j.Expires != nil:
		return at, actor.Errorf(actor.BadRequest, "give ttl or expires, and not both")
	case j.Expires != nil:
		at = *j.Expires
	case j.TTL == nil || *j.TTL == never:
		return at, nil
	default:
		ttl, err := time.ParseDuration(*j.TTL)
		if err != nil {
			return at, actor.Errorf(actor.BadRequest, "ttl must be a duration, such as 90s or 720h, or else %s, and not %.40q", never, *j.TTL)
		}
		at = now.Add(ttl)
	}
	if !at.After(now) || at.After(now.Add(longestLife)) {
		return at, actor.Errorf(actor.BadRequest, "an expiry must be within the next 100 years, and it is now %s", now.UTC().Format(time.RFC3339))
	}
	return at, nil
}

// ofNewActor returns the labelling that a request gives a new actor.
func (j labellingJSON) ofNewActor() (actor.Labelling, error) {
	l := actor.Labelling{Labels: map[string]string{}}
	change, err := j.change()
	change(&l)
	if j.TTL != nil {
		l.TTL, _ = time.ParseDuration(*j.TTL) // It is zero for never, and change has checked any other.
	}
	return l, cmp.Or(err, actor.CheckLabels(l.Labels))
}

// checkHasLabelling refuses to take an actor that exists for the one that a request asks for, if it lacks that request's labels or expiry.
func (s *server) checkHasLabelling(ctx context.Context, rec actor.Record, j labellingJSON, want actor.Labelling) error {
	if j.isZero() {
		return nil
	}
	all, err := s.Registry.Labels().Of(ctx, rec)
	if err != nil {
		return err
	}
	has := all[rec.ID]
	sameExpiry := !j.setsExpiry() || has.Expires.Equal(want.Expires) || want.TTL != 0 && wasGivenTTL(rec, has.Expires, want.TTL)
	if !has.Has(want.Labels) || !sameExpiry {
		return actor.Errorf(actor.Conflict,
			"actor %q exists, with other labels or another expiry: change them with PATCH /v1/actors/%[1]s", rec.ID)
	}
	if !j.setsExpiry() {
		return nil
	}
	return s.Registry.Labels().CheckLastsUntil(ctx, rec, has.Expires)
}

// wasGivenTTL reports whether an expiry is ttl after some moment of an actor's life, as after a creation or a PATCH with that ttl.
func wasGivenTTL(rec actor.Record, expires time.Time, ttl time.Duration) bool {
	given := expires.Add(-ttl).Unix()
	// Born has whole seconds, and is from the clock of another router, which may be ahead of this one's.
	return !expires.IsZero() && given >= rec.Born-1 && given <= max(rec.Born, time.Now().Unix())+1
}

// labelledAtOnce is how many actors with labels one call registers at a time. They share their waits for the catalog. It is a judgement.
const labelledAtOnce = 256

// createLabelled is Registry.CreateAll for actors that have labels or an expiry.
func (s *server) createLabelled(ctx context.Context, ids []actor.ID, template string, j labellingJSON) error {
	l, err := j.ofNewActor()
	if err != nil {
		return err
	}
	each, ctx := errgroup.WithContext(ctx)
	each.SetLimit(labelledAtOnce)
	for _, id := range ids {
		each.Go(func() error {
			rec, created, err := s.Registry.Actors().CreateLabelled(ctx, id, template, l, func(actor.Template) (actor.Limits, error) {
				return actor.Limits{}, nil
			})
			if err != nil || created {
				return err
			}
			return s.checkHasLabelling(ctx, rec, j, l)
		})
	}
	return each.Wait()
}

// describeLabelled is describe, with the labels and the expiry.
func (s *server) describeLabelled(r *http.Request, recs ...actor.Record) ([]actorJSON, error) {
	labellings, err := s.Registry.Labels().Of(r.Context(), recs...)
	if err != nil {
		return nil, err
	}
	shown := s.describe(r.Context(), recs...)
	for i := range shown {
		shown[i].Labelling = labellings[shown[i].ID]
	}
	return shown, s.checkLife(r.Context(), r)
}
