package test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

// Each guest waits for longer than a gap between two calls lasts, with no request and no hold, and must then make its second call.
func TestATurnGoesOnAfterALongSleep(t *testing.T) {
	t.Parallel()
	const python = `python3 -c "import time, urllib.request as u; u.urlopen('%[1]s1').read(); time.sleep(35); u.urlopen('%[1]s2').read()"`
	// The tool has no timeout of its own that would show how long it takes.
	const tool = `curl -sS %[1]s1; python3 -c "import time; [time.sleep(0.5) for _ in range(100)]"; curl -sS %[1]s2`
	// The thread that has made the call looks for its job once a second.
	polling := strings.Replace(python, "time.sleep(35)", "[time.sleep(1) for _ in range(45)]", 1)
	var actors []*actor
	var sites []*site
	for _, turn := range []string{python, tool, polling} {
		s := newSite(t)
		a := one.get(t).actor(t, probe)
		s.admit(a)
		a.inBackground(fmt.Sprintf(turn, fmt.Sprintf("http://169.254.7.1:%d/", s.port)))
		s.awaitCalls(1)
		close(s.answer)
		actors = append(actors, a)
		sites = append(sites, s)
	}
	for i, s := range sites {
		poll.Eventually(t, func() error {
			if calls, _ := s.seen(); len(calls) == 2 {
				return nil
			}
			if actors[i].status().State == "asleep" {
				t.Fatalf("actor %d has been put to sleep in the middle of its turn", i)
			}
			return fmt.Errorf("actor %d has yet to make its second call", i)
		})
		rig.Equal(t, "the rollbacks", actors[i].status().Rollbacks, 0)
	}
}
