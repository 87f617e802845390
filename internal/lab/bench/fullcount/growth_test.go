package fullcount

import (
	"math"
	"strings"
	"testing"
)

// Both runs have had a p99 of 100 ms at half a wake a second for each core. The smaller one reaches 500 ms at a whole one.
func TestGrowthComparesTheRatesAtWhichTheTargetIsLost(t *testing.T) {
	t.Parallel()
	s := newStory(t, "steady")
	smaller := s.merge(t)
	smaller.trials = append(smaller.trials, trial{rate: 1.5, p99: 900})
	for want, more := range map[string][]trial{
		"Growth is unknown":         {{rate: 1, p99: 499}},
		"growth was 100% of linear": {{rate: 1, p99: 500}},
		"growth was 75% of linear":  {{rate: 2, p99: 5000}, {rate: 1, p99: 900}, {rate: 0.2, p99: 600}},
		"growth was 50% of linear":  {{rate: 1, p99: math.Inf(1)}},
	} {
		larger := s.merge(t)
		larger.trials = append(larger.trials, more...)
		larger.CompareWith(smaller)
		if note := larger.Report.Notes[len(larger.Report.Notes)-1]; !strings.Contains(note, want) {
			t.Errorf("want %q in: %s", want, note)
		}
	}
}
