package agent

import (
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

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
