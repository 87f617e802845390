package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/lab/bench/stock"
	"github.com/torpor-dev/torpor/internal/storage/checkpoint/pack"
	"github.com/torpor-dev/torpor/internal/storage/store/replica"
)

// Floor is the least that a phase's wakes could take: the bytes that a request
// touches, at the rate of the link that they must cross, and then the guest's warm time.
type Floor struct {
	Phase string `json:"phase"`
	// Rate is zero for a phase that needs nothing from the store.
	Rate  float64 `json:"link_bytes_per_s"`
	Warm  Millis  `json:"warm_ms"` // Warm is the guest's time with all of its data in RAM.
	Floor Millis  `json:"floor_ms"`
	// P50 and P99 are the phase's latencies divided by Floor.
	P50 Millis `json:"p50_ratio"`
	P99 Millis `json:"p99_ratio"`
}

func newFloor(p Phase, touched int64, rate float64, warm Millis) Floor {
	floor := warm
	if rate > 0 {
		floor += Millis(1000 * float64(touched) / rate)
	}
	latency := p.Rows[0].Latency
	return Floor{Phase: p.Name, Rate: rate, Warm: warm, Floor: floor, P50: latency.P50 / floor, P99: latency.P99 / floor}
}

// floors measures the guest and the link, and compares each phase with the floor that they give.
func (r *run) floors(ctx context.Context) error {
	if r.store == nil {
		r.report.note("There is no floor, because the store is out of reach: give --join or --store.")
		return nil
	}
	r.progress.begin("measuring the floor", 0)
	warm, err := r.warmTime(ctx)
	if err != nil {
		return err
	}
	rates := map[bool]float64{} // The key says whether this machine has a copy of the data.
	for _, p := range r.report.Phases {
		var rate float64
		if !slices.Contains([]string{"disk", "memory", "running"}, p.Name) {
			near := p.Name != movedOutside
			if rates[near] == 0 {
				if rates[near], err = r.linkRate(ctx, near); err != nil {
					return fmt.Errorf("measure the link to the store: %w", err)
				}
			}
			rate = rates[near]
		}
		r.report.Floors = append(r.report.Floors, newFloor(p, r.report.Touched, rate, warm))
	}
	return nil
}

// warmTime returns the median time that a guest takes over a request, with all of its data at hand.
func (r *run) warmTime(ctx context.Context) (Millis, error) {
	var samples []Sample
	if p := r.report.phase("running"); p != nil {
		samples = p.Samples
	} else if twinned := r.report.Phases[len(r.report.Phases)-1].Rows[0].Twinned; twinned != nil {
		return twinned.Twin.P50, nil
	} else {
		s := r.actors[0]
		if err := r.preload(ctx, s); err != nil {
			return 0, err
		}
		for range 15 {
			samples = append(samples, r.work(ctx, s, time.Now(), 0))
		}
	}
	var all []Millis
	for _, s := range samples {
		if s.Error == "" {
			all = append(all, s.Timing["actor"])
		}
	}
	if len(all) == 0 {
		return 0, fmt.Errorf("measure the guest's warm time: %s", samples[0].Error)
	}
	return spread(all).P50, r.checkAnswers(ctx)
}

// linkRate returns the bytes a second at which whole objects come from a cold store, in the median of five
// tries. The best would be a rate that no run of wakes can count on.
func (r *run) linkRate(ctx context.Context, near bool) (rate float64, err error) {
	owner, ok := r.owner(near)
	if !ok && near {
		r.report.note("This machine holds no copies, so the peer and every floor cross the network, while Torpor's wakes may not. " +
			"The floors are of this machine's link, and a node's may differ: run the benchmark on a node's machine.")
	} else if !ok {
		r.report.note("This machine holds a copy of everything, so the floor of %q is too low.", movedOutside)
	}
	ids := make([]actor.PackID, stock.Transfers)
	for i := range ids {
		ids[i] = actor.PackID{Owner: owner, Fence: 1, N: uint32(i)}
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		err = errors.Join(err, each(ctx, ids, len(ids), func(ctx context.Context, id actor.PackID) error {
			_, err := r.store.Delete(ctx, id)
			return err
		}))
	}()
	err = each(ctx, ids, len(ids), func(ctx context.Context, id actor.PackID) error {
		data := make([]byte, stock.ObjectSize)
		rand.Read(data)
		return r.store.Put(ctx, id, pack.WrapInPlace(id, data))
	})
	var rates []float64
	for len(rates) < 5 && err == nil {
		r.evictStoreFiles()
		start := time.Now()
		err = each(ctx, ids, len(ids), func(ctx context.Context, id actor.PackID) error {
			_, err := r.store.Read(ctx, id, 0, stock.ObjectSize, nil)
			return err
		})
		rates = append(rates, float64(len(ids)*stock.ObjectSize)/time.Since(start).Seconds())
	}
	if err != nil {
		return 0, err
	}
	slices.Sort(rates)
	return rates[len(rates)/2], nil
}

// owner makes up a uid whose objects have a copy on this machine if near is set, and none if not. It reports whether it found one.
// The registry does not know it, so the collector leaves its objects alone.
func (r *run) owner(near bool) (uid actor.UID, ok bool) {
	servers, replicated := r.store.(*replica.Store)
	for range 10_000 {
		rand.Read(uid[:])
		if !replicated || slices.Contains(servers.Machines(uid), servers.Machine()) == near {
			return uid, true
		}
	}
	return uid, false
}

func (r *Report) floorTable() Table {
	t := Table{Title: fmt.Sprintf("Against the floor: %s over the link, and the guest's warm time (ms)", mib(r.Touched))}
	t.Add("phase", "link MB/s", "warm", "floor", "p50 / floor", "p99 / floor")
	for i, f := range r.Floors {
		p99 := "-"
		if len(r.Phases[i].Samples) >= MinForP99 {
			p99 = times(float64(f.P99))
		}
		link := "-"
		if f.Rate > 0 {
			link = fmt.Sprintf("%.0f", f.Rate/1e6)
		}
		t.Add(f.Phase, link, f.Warm, f.Floor, times(float64(f.P50)), p99)
	}
	return t
}
