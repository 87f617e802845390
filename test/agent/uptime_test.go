package agent

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/torpor-dev/torpor/test/rig"
)

// Two actors of base that are made some time apart begin with the same uptime, which is the time that base ran before it was saved.
func TestAnActorOfBaseHasJustBooted(t *testing.T) {
	t.Parallel()
	// start returns the bounds on a new actor's first uptime, in seconds.
	start := func() (least, most float64) {
		began := time.Now()
		uptime, err := strconv.ParseFloat(strings.Fields(newBox(t).sh("cat /proc/uptime"))[0], 64)
		rig.Check(t, err)
		return uptime - time.Since(began).Seconds(), uptime
	}
	const apart, rounding = 2 * time.Second, 0.02
	_, first := start()
	time.Sleep(apart)
	if second, _ := start(); second > first+rounding {
		t.Errorf("an actor began with an uptime of %.2f s, and one that was made %v later with %.2f s", first, apart, second)
	}
}
