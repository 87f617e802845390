package faults

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/lab/verify"
	"github.com/torpor-dev/torpor/internal/lab/verify/faults"
	"github.com/torpor-dev/torpor/test/knownbug"
)

// missedMoves names, for each unaided scenario, the bug by which it may wait in vain for a move.
var missedMoves = map[string]string{
	"crash-in-move": "KE-34",
	"ladder":        "KE-46",
}

// A wrong result fails the test, and so does a failure of the last audit. TestScenarios holds the same load to its deadlines.
func TestUnaidedScenarios(t *testing.T) {
	for _, s := range faults.Unaided {
		t.Run(s.Name, func(t *testing.T) {
			t.Parallel()
			var timedOut error
			cfg := newConfig(t)
			cfg.AroundFaults = func(play func() error) error {
				err := play()
				if faults.IsTimeout(err) {
					timedOut = err
					return nil
				}
				return err
			}
			if err := verify.Play(t.Context(), cfg, s); err != nil {
				t.Error(err)
			}
			knownbug.Expect(t, missedMoves[s.Name], timedOut)
			knownbug.Expect(t, "NEW-690", checkAllButLateness(t, cfg, s))
		})
	}
}
