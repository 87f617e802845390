package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/torpor-dev/torpor/internal/admin/localcluster"
)

const (
	// calibrationActors is how many cold actors are woken before the cap, to learn what a wake fetches.
	calibrationActors = 4
	// deliveryDeadline is the default Torpor-Wait plus one second. By then, a request must have been delivered or refused.
	deliveryDeadline Millis = 11_000
)

// Capped is how a storm went with the store's bandwidth capped.
// Rates are over the time from the storm's start to its last answer.
type Capped struct {
	Rate      float64 `json:"cap_bytes_per_s"`
	WakeBytes int64   `json:"cold_wake_bytes"` // WakeBytes is what a cold wake fetched without the cap.
	Seconds   float64 `json:"seconds"`
	// Demand is what the storm asked for while it lasted, over what the cap allows. Above 1, the store is saturated.
	Demand  float64 `json:"demand"`
	Allowed float64 `json:"allowed_per_s"` // Allowed is the cold wakes that the cap has room for.
	Goodput float64 `json:"goodput_per_s"` // Goodput is the cold wakes that were answered.
	Share   float64 `json:"goodput_share"` // Share is Goodput divided by Allowed.
	// Useful counts only the bytes that those wakes touched, so fetching too much cannot raise it as it does Share.
	Useful float64 `json:"useful_share"`
	Busy   float64 `json:"link_busy_share"` // Busy is the share of the cap that the servers used.

	// These cover the whole run. A refusal is late after deliveryDeadline, or if it has no Retry-After.
	Refusals       int    `json:"refusals"`
	LateRefusals   int    `json:"late_refusals"`
	SlowestRefusal Millis `json:"slowest_refusal_ms"`
	// LateDeliveries were neither delivered nor refused on time.
	LateDeliveries int `json:"late_deliveries"`
}

// storeCap limits what the store's servers send, and watches how much they do.
type storeCap struct {
	servers   []localcluster.Process
	rate      float64 // rate is the bytes a second that all servers together may send.
	wakeBytes int64

	quit     chan struct{}
	watching sync.WaitGroup
	sent     []reading // sent belongs to the goroutine of watch until remove has been called.
}

// reading is how many bytes the servers had sent by some time.
type reading struct {
	at    time.Time
	bytes uint64
}

// capStore wakes some cold actors, one at a time, and then puts a token bucket on each store server's interface.
func (r *run) capStore(ctx context.Context, rate float64, cold []*benchActor) (*storeCap, error) {
	c := &storeCap{servers: r.local.Info().Role(localcluster.RoleStore), rate: rate, wakeBytes: math.MaxInt64, quit: make(chan struct{})}
	if len(c.servers) == 0 {
		return nil, errors.New("--store-rate needs store servers: give --nodes 4, and no --store")
	}
	for _, s := range cold {
		before := r.usage(ctx)
		if err := r.warm(ctx, s); err != nil {
			return nil, err
		}
		// The smallest counts. A larger one may include some of the template, which would make the share look better.
		c.wakeBytes = max(1, min(c.wakeBytes, newCost(1, before, r.usage(ctx)).Fetched))
	}
	perServer := rate / float64(len(c.servers))
	burst := max(perServer/100, 64<<10)
	// An error needs no cleaning up, since the namespaces are removed with the cluster.
	if err := c.tc(fmt.Sprintf("add dev eth0 root tbf rate %.0fbps burst %.0f latency 50ms", perServer, burst)); err != nil {
		return nil, err
	}
	c.watching.Go(c.watch)
	return c, nil
}

// tc runs `tc qdisc` with the given arguments in each server's network namespace.
func (c *storeCap) tc(qdisc string) error {
	for _, p := range c.servers {
		if p.Netns == "" {
			return errors.New("the store servers have no network namespaces")
		}
		args := append([]string{"-netns", p.Netns, "qdisc"}, strings.Fields(qdisc)...)
		if out, err := exec.Command("tc", args...).CombinedOutput(); err != nil {
			return fmt.Errorf("--store-rate needs tc, and a kernel with tbf: %w: %s", err, out)
		}
	}
	return nil
}

// watch takes a reading ten times a second, and a last one when the cap is removed.
func (c *storeCap) watch() {
	bytes := make([]uint64, len(c.servers)) // A server that cannot be read keeps its last count.
	for last := false; !last; {
		select {
		case <-c.quit:
			last = true
		case <-time.After(100 * time.Millisecond):
		}
		now := reading{at: time.Now()}
		for i, p := range c.servers {
			if proc, err := procfs.NewProc(p.PID); err == nil {
				devices, _ := proc.NetDev()
				bytes[i] = max(bytes[i], devices["eth0"].TxBytes)
			}
			now.bytes += bytes[i]
		}
		c.sent = append(c.sent, now)
	}
}

func (c *storeCap) remove() error {
	close(c.quit)
	c.watching.Wait()
	return c.tc("delete dev eth0 root")
}

// outcome sums up a phase whose storm began at from and lasted for length, in seconds.
func (c *storeCap) outcome(samples []Sample, touched int64, from, length float64) *Capped {
	out := &Capped{Rate: c.rate, WakeBytes: c.wakeBytes, Allowed: c.rate / float64(c.wakeBytes)}
	to := from + length // This grows to the time of the storm's last answer.
	stormRequests := 0.0
	for _, s := range samples {
		if s.Group == stormGroup {
			stormRequests++
			if s.Latency != never {
				to = max(to, s.end()-s.Hold.seconds())
			}
		}
		for _, refusal := range s.Refusals {
			out.Refusals++
			out.SlowestRefusal = max(out.SlowestRefusal, refusal.After)
			if refusal.After > deliveryDeadline || refusal.RetryAfter == "" {
				out.LateRefusals++
			}
		}
		if s.Held > deliveryDeadline {
			out.LateDeliveries++
		}
	}
	out.Seconds = to - from
	out.Demand = stormRequests / length / out.Allowed
	for _, s := range samples {
		// A storm's actor may have woken for an attempt that was refused, so its answer need not say "remote".
		cold := s.Group == stormGroup || s.From == "remote"
		end := s.end() - s.Hold.seconds()
		if cold && from <= end && end <= to {
			out.Goodput += 1 / out.Seconds
		}
	}
	out.Share = out.Goodput / out.Allowed
	out.Useful = out.Goodput * float64(touched) / c.rate

	start := samples[0].due.Add(-seconds(samples[0].At))
	sentBy := func(t float64) float64 {
		i, _ := slices.BinarySearchFunc(c.sent, start.Add(seconds(t)), func(r reading, t time.Time) int { return r.at.Compare(t) })
		return float64(c.sent[min(i, len(c.sent)-1)].bytes)
	}
	out.Busy = (sentBy(to) - sentBy(from)) / out.Seconds / c.rate
	return out
}

func (c *Capped) remarks() []string {
	if c == nil {
		return nil
	}
	lines := []string{
		fmt.Sprintf("The store could send %.1f MB/s, which allows %.2f cold wakes a second of %s each. The storm asked for %s that.",
			c.Rate/1e6, c.Allowed, mib(c.WakeBytes), times(c.Demand)),
		fmt.Sprintf("Over %.0f s, %.2f were answered a second: %.0f%% of what the cap allows, "+
			"or %.0f%% by the bytes that they touched. The link was %.0f%% busy.",
			c.Seconds, c.Goodput, 100*c.Share, 100*c.Useful, 100*c.Busy),
		fmt.Sprintf("Of %d refusals, %d were late; the slowest took %v ms. %d requests were neither delivered nor refused within %v ms.",
			c.Refusals, c.LateRefusals, c.SlowestRefusal, c.LateDeliveries, deliveryDeadline),
	}
	if c.Demand <= 1 {
		lines = append(lines, "The store was not saturated, so that share says little: lower --store-rate.")
	}
	return lines
}
