package conduct

import (
	"testing"
	"time"
)

func TestASaveIsPutOffOnlyIfThatIsLikelyToPay(t *testing.T) {
	now := time.Unix(1e9, 0)
	soon, due, late := now.Add(time.Second), now.Add(5*time.Second), now.Add(time.Minute)
	for why, c := range map[string]struct {
		Facts
		next, want time.Time
	}{
		"its next request is near":      {Facts{Workers: 8, Movable: true}, soon, due},
		"it is far":                     {Facts{Workers: 8, Movable: true}, late, now},
		"it may well have to move":      {Facts{Workers: 1, Movable: true}, soon, now},
		"there is no other node":        {Facts{Workers: 1}, soon, due},
		"its next request has come now": {Facts{Workers: 1, Movable: true, Head: new(Letter)}, late, due},
	} {
		c.Now, c.Inc = now, &Incarnation{DueAt: due}
		if got := c.SaveAt(c.next); !got.Equal(c.want) {
			t.Errorf("%s: it is saved after %v", why, got.Sub(now))
		}
	}
}
