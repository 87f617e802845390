package overview

import (
	"cmp"

	"github.com/torpor-dev/torpor/internal/actor"
)

// maxCopies bounds the sample, from all nodes together. Up to so many, the tiers' counts are exact.
const maxCopies = 8192

// sum adds up the reports of the nodes that are up. It also returns the sample to ask for next.
func sum(reports []Report, registered count) (o actor.Overview, next Sample) {
	var tiers [len(actor.Tiers)]histogram
	var all histogram
	var sample Sample
	o.Queues.Longest = []actor.Mailbox{}
	for _, r := range reports {
		sample = max(sample, r.Sample)
		o.Actors.Running += int64(len(r.Running))
		o.Actors.Waiting += int64(r.Stopped)
		o.Queues.Held += r.Held
		o.Queues.Waiting += r.Waiting
		o.Queues.Saving += r.Saving
		o.Queues.Longest = Longest(append(o.Queues.Longest, r.Longest...))
		o.Refusals = addRefusals(o.Refusals, r.Refusals)
		o.Rollbacks = newest(append(o.Rollbacks, r.Rollbacks...))
		for tier, counts := range r.Wakes {
			tiers[tier].add(counts)
			all.add(counts)
		}
	}
	for tier, name := range actor.Tiers {
		o.Wakes = append(o.Wakes, tiers[tier].summary(name))
	}
	o.Wakes = append(o.Wakes, all.summary("all"))

	// Count each actor once, by its copy with the highest fence, and among those by the nearest.
	nearest := map[actor.UID]Copy{}
	copies := 0
	for _, r := range reports {
		for _, c := range r.Copies {
			if !sample.Has(c.UID) {
				continue
			}
			copies++
			if old, ok := nearest[c.UID]; !ok || cmp.Or(cmp.Compare(c.Fence, old.Fence), cmp.Compare(old.Place, c.Place)) > 0 {
				nearest[c.UID] = c
			}
		}
	}
	var places [OnDisk + 1]int64
	for _, c := range nearest {
		places[min(c.Place, OnDisk)] += 1 << sample
	}
	o.Actors.Memory = places[InMemory]
	o.Actors.Disk = places[OnDisk]
	o.Actors = census(o.Actors, sample, registered)

	// Each step of the sample halves or doubles it. Aim for between a quarter of maxCopies and all of it.
	for next = sample; copies > maxCopies; copies /= 2 {
		next++
	}
	for ; next > 0 && copies < maxCopies/4; copies = max(1, copies*2) {
		next--
	}
	return o, next
}

// census completes the nodes' counts in c, so that the tiers add up.
// A node may still cache an actor that has been deleted, and the counts are from different moments.
func census(c actor.Census, sample Sample, registered count) actor.Census {
	c.Registered = registered.n
	c.Stale = registered.stale
	c.Estimated = []string{}
	awake := c.Running + c.Waiting
	if !c.Stale {
		c.Registered = max(c.Registered, awake)
		c.Memory = min(c.Memory, c.Registered-awake)
		c.Disk = min(c.Disk, c.Registered-awake-c.Memory)
	}
	c.Stored = max(0, c.Registered-awake-c.Memory-c.Disk)
	if registered.estimated {
		c.Estimated = append(c.Estimated, "registered")
	}
	if sample > 0 {
		c.Estimated = append(c.Estimated, "memory", "disk")
	}
	if len(c.Estimated) > 0 {
		c.Estimated = append(c.Estimated, "stored")
	}
	return c
}
