package agent

import (
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

// Each job prints long before a wait for a filter would end, and long after the command should have.
func TestAJobThatReadsAPipeIsNoFilter(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for _, job := range []string{
		`echo x | python3 -c 'import time; time.sleep(25); print("late")' &`,
		`python3 - <<< 'import time; time.sleep(25); print("late")' &`,
		`echo x | node -e 'net.createServer().listen(0); setTimeout(console.log, 25000, "late")' &`,
	} {
		var out strings.Builder
		end, err := b.Run(b.ctx, bash(job), nil, &out, &out)
		rig.Check(t, err)
		if out.Len() > 0 || !end.OutputOpen {
			t.Errorf("%s was waited for: it printed %q, and ended with %+v", job, &out, end)
		}
	}
}

func TestTheOutputOfABackgroundJobArrives(t *testing.T) {
	if knownbug.Open(t, "CLI-16") {
		return
	}
	if got := newBox(t).sh(`(sleep 2; echo late) &`); !strings.Contains(got, "late") {
		t.Errorf("the command printed %q", got)
	}
}

func TestACommandWaitsForItsFiltersAndNotForItsServers(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	for script, leftOpen := range map[string]bool{
		`exec > >(exec 2>&-; (sleep 1; cat) | cat); echo hello`: false,
		`echo hello; sleep 1000 &`:                              true,
		`echo hello; sleep 1000 | cat &`:                        true,
	} {
		var out strings.Builder
		end, err := b.Run(b.ctx, bash(script), nil, &out, &out)
		rig.Check(t, err)
		if out.String() != "hello\n" || end.OutputOpen != leftOpen {
			t.Errorf("%s printed %q, and ended with %+v", script, &out, end)
		}
	}
}
