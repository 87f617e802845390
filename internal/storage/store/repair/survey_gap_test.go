package repair

import (
	"testing"
	"time"
)

func TestNodesOfALargeClusterDoNotSurveyInStep(t *testing.T) {
	t.Parallel()
	const every = 5 * time.Second
	seconds := map[time.Duration]bool{}
	for range 1000 {
		gap := surveyGap(every, 150)
		if gap < every/2 || gap > 3*every/2 {
			t.Fatalf("a gap of %v", gap)
		}
		seconds[gap.Truncate(time.Second)] = true
	}
	if len(seconds) < 4 {
		t.Errorf("a thousand nodes all survey in the seconds %v", seconds)
	}
	if gap := surveyGap(every, 4); gap != every {
		t.Errorf("among four servers, the gap is %v", gap)
	}
}
