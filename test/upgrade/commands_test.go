package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestANewBackupRefusesAnOldCluster(t *testing.T) {
	t.Parallel()
	var last release
	for _, r := range releases(t) {
		if r.format < actor.PreviousFormat {
			last = r
		}
	}
	c := newCluster(t, last, 1)
	_, err := c.try(rig.Program, "", "backup", "create", rig.TempDir(t), "--dir", c.Dir())
	if !strings.Contains(fmt.Sprint(err), "use the torpor that its nodes run") {
		t.Errorf("a backup of a cluster of format %d gave %v", last.format, err)
	}
}
