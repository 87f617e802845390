package sim

import "time"

// segmentGapPerNode is how far apart the catalog's writer begins its segments, as in internal/catalog.
const segmentGapPerNode = 20 * time.Microsecond

// catalog is the catalog's writer, which puts one segment at a time, and never fails.
type catalog struct {
	begins, ends time.Duration // These are of the latest segment, which may not have begun yet.
}

// claimSegment returns when the catalog will have a change that the registry has just made.
func (w *world) claimSegment() time.Duration {
	c := &w.catalog
	if w.now > c.begins {
		// The writer hears of the claim, puts the segment, looks for a successor, and raises the mark.
		trips := scale(w.cfg.RoundTrip, 3.5)
		raise := w.registry.writes.carry(w.now, 1) - w.now + w.cfg.Costs.RegistryWrite
		c.begins = max(w.now, c.ends, c.begins+time.Duration(w.cfg.Nodes)*segmentGapPerNode)
		c.ends = c.begins + trips + w.cfg.Costs.Sync + raise
	}
	return c.ends
}

// awaitCatalog returns once the node has read that the catalog has an incarnation's activation.
func (n *node) awaitCatalog(t *task, deadline time.Duration, inc *incarnation) error {
	if inc.recordedAt == 0 {
		return nil
	}
	t.sleep(min(inc.recordedAt, deadline) - n.now)
	err := n.ask(t, deadline, false, func() error { return nil })
	if err == nil {
		inc.recordedAt = 0
	}
	return err
}
