package catalog

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/storage/store"
)

// A writer that is slow shows progress, so nobody takes over from it, and the whole cluster waits. So it judges itself.
// It cannot tell whether another node would do better, except by letting one try. It leaves its pace in the registry,
// and the next writer gives up only if it is far slower still. So a slow store or registry costs one handover, and not a series.
//
// These are judgements. journal/fleet-collapse.md has what they gain.
const (
	// A writer's pace is the median time of its segments, over at least paceWindow and paceSegments.
	paceWindow   = 3 * time.Second
	paceSegments = 5
	// slowPace is ten times the usual pace on store servers.
	slowPace = 100 * time.Millisecond

	// Segments begin at least gapPerNode apart for each node. In a large cluster somebody always waits, and a writer that
	// put all the segments it could would lengthen every listing, and need a snapshot every minute.
	gapPerNode = 20 * time.Microsecond

	// verifyRate is how many bytes a second a writer reads of its catalog. To decode them takes about a twentieth of a core.
	verifyRate = 2 << 20
)

var errTooSlow = errors.New("it is slow, so another node gets a try")

// paceMeter has the times of a term's latest segments.
type paceMeter struct {
	began time.Time
	took  []time.Duration
}

// note takes in a segment. At the end of a window it returns the pace, and otherwise zero.
func (m *paceMeter) note(began, ended time.Time) time.Duration {
	if len(m.took) == 0 {
		m.began = began
	}
	m.took = append(m.took, ended.Sub(began))
	if len(m.took) < paceSegments || ended.Sub(m.began) < paceWindow {
		return 0
	}
	slices.Sort(m.took)
	median := m.took[len(m.took)/2]
	m.took = m.took[:0]
	return median
}

// judgePace is called when a segment has raised the mark. It returns errTooSlow if the term has handed over.
func (t *term) judgePace(ctx context.Context, began time.Time) error {
	pace := t.pace.note(began, time.Now())
	if pace == 0 || len(t.nodes()) < 2 {
		return nil
	}
	if pace < slowPace && t.lastGaveUpAt != 0 {
		t.lastGaveUpAt = 0
		return t.Registry.Catalog().ForgetSlowPace(ctx)
	}
	if pace < max(slowPace, 2*t.lastGaveUpAt) {
		return nil
	}
	t.abstainUntil.Store(new(time.Now().Add(refusedDelay)))
	if err := t.Registry.Catalog().GiveUp(ctx, t.name, pace); err != nil {
		return err
	}
	return errTooSlow
}

// abstains reports whether this node has just handed over, and must let the others go first.
func (w *Writer) abstains() bool {
	until := w.abstainUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// pacedStore is a store for a writer's reading of its whole catalog. At full speed that would make the
// writer late with its segments, so that it was replaced by one that began the same reading.
type pacedStore struct {
	store.ObjectStore
	limiter *rate.Limiter
}

// paced returns the catalog, to be read at verifyRate.
func (w *Writer) paced() Catalog {
	c := w.Catalog
	c.Store = pacedStore{w.Store, rate.NewLimiter(verifyRate, verifyRate)}
	return c
}

func (p pacedStore) Read(ctx context.Context, id actor.PackID, off, n int, check func([]byte) error) ([]byte, error) {
	data, err := p.ObjectStore.Read(ctx, id, off, n, check)
	if err != nil {
		return nil, err
	}
	return data, p.limiter.WaitN(ctx, min(len(data)+segmentCost, verifyRate))
}
