package bench

import (
	"context"
	"fmt"
	"slices"
)

// These are the phases of the tier "moved", if the store's servers share machines with nodes.
const (
	movedInside  = "moved in group"
	movedOutside = "moved outside"
)

// moves learns each actor's group, and returns the phases of the tier "moved" that this cluster allows.
func (r *run) moves(ctx context.Context) (phases []string, err error) {
	inside, outside := true, true
	for _, s := range r.actors {
		if err := r.learnGroup(ctx, s); err != nil {
			return nil, err
		}
		inside = inside && len(s.group) > 1
		outside = outside && len(s.group) > 0 && len(s.group) < len(r.nodes)
	}
	if inside {
		phases = append(phases, movedInside)
	}
	if outside {
		phases = append(phases, movedOutside)
	}
	if phases == nil {
		phases = []string{"moved"}
	}
	return phases, nil
}

func (r *run) learnGroup(ctx context.Context, s *benchActor) error {
	a, err := r.routerOf(s, 0).Actor(ctx, s.id)
	if err != nil {
		return fmt.Errorf("find the group of %s: %w", s.id, err)
	}
	s.group = a.Group
	return nil
}

// destination returns the first node after the actor's last that suits the phase. That is the last node itself if no other suits.
func destination(nodes []string, s *benchActor, phase string) string {
	after := slices.Index(nodes, s.node) + 1
	ring := slices.Concat(nodes[after:], nodes[:after])
	suits := func(node string) bool {
		return phase == "moved" || slices.Contains(s.group, node) == (phase == movedInside)
	}
	return ring[max(0, slices.IndexFunc(ring, suits))]
}
