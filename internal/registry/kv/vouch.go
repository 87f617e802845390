package kv

import "context"

// The nodes of a cluster may have been given two copies of one folder or bucket. A mark speaks only for its writer's store,
// so such a node must not believe one until it has found that mark's segment in its own.

// heldMarks is the part of a markTracker that keeps marks back. All but arrived is guarded by the tracker's mu.
type heldMarks struct {
	arrived chan struct{} // arrived has a token when highest has risen.
	holding bool
	vouched uint64 // vouched is the highest claim whose segment is known to be in this process's store.
	highest Mark   // highest is the highest mark that has been kept back.
}

// keepsBack reports whether m must wait for Vouch.
func (h *heldMarks) keepsBack(m Mark) bool {
	if !h.holding || m.Claim <= h.vouched {
		return false
	}
	if m.Reached > h.highest.Reached {
		h.highest = m
		select {
		case h.arrived <- struct{}{}:
		default:
		}
	}
	return true
}

// HoldMarks has this client believe no further mark until Vouch has been called for its segment, or for a later one.
func (c Catalog) HoldMarks() {
	t := c.r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held.holding = true
}

// NextHeldMark waits for a mark that needs Vouch. It returns the highest, and fails only when ctx ends.
func (c Catalog) NextHeldMark(ctx context.Context) (Mark, error) {
	t := c.r.mark
	for ctx.Err() == nil {
		t.mu.Lock()
		held := t.held
		t.mu.Unlock()
		if held.highest.Claim > held.vouched {
			return held.highest, nil
		}
		select {
		case <-held.arrived:
		case <-ctx.Done():
		}
	}
	return Mark{}, ctx.Err()
}

// Vouch says that the segment of m is in this process's store.
func (c Catalog) Vouch(m Mark) {
	t := c.r.mark
	t.mu.Lock()
	defer t.mu.Unlock()
	t.held.vouched = max(t.held.vouched, m.Claim)
	t.noteLocked(false, t.held.highest, 0)
}
