package backup

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/registry"
)

func TestAPruneKnowsWhichFallbacksABackupOfFormat7NeverHad(t *testing.T) {
	d := newDestination(t)
	lost := actor.Root{Pack: actor.PackID{Owner: actor.UID{1}, Fence: 1}, Length: 100}
	copy(lost.Sum[:], "TORPORv2") // See pack.CheckRoot.
	all := []registry.Named{{Root: lost, What: "fallback 1 of actor a", IsFallback: true}}
	for line, isKnown := range map[string]bool{"actor a: pack not found": true, "actor b: pack not found": false} {
		err := d.eachNeeded(t.Context(), Summary{Damaged: []string{line}}, all, new(Progress), func(actor.PackID) {})
		if isKnown != (err == nil) {
			t.Errorf("with %q in the summary, the prune got %v", line, err)
		}
	}
}
