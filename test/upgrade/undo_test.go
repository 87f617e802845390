package upgrade

import (
	"path/filepath"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/test/rig"
)

// An upgrade that has not been finished can be undone. The old program must then run today's sandbox build.
func TestAnUndoneUpgradeWakesANewActor(t *testing.T) {
	t.Parallel()
	for _, from := range releases(t) {
		if from.format < actor.PreviousFormat {
			continue
		}
		t.Run(from.commit[:8], func(t *testing.T) {
			c := newCluster(t, from, 3) // A lone node would finish its upgrade by itself.
			rig.Check(t, c.Stop())
			c.startNew()
			c.torpor("template", "create", "new", "--agent", "--rootfs", rig.Rootfs)
			c.torpor("actor", "create", "a", "--template", "new")
			want := c.torpor("actor", "exec", "a", "--durable", "--", "sh", "-c", "head -c 64M /dev/urandom >/dev/shm/f; sha256sum /dev/shm/f")
			rig.Check(t, c.Stop())

			c.Options.Program = filepath.Join(c.old, "torpor")
			for range 3 { // Wakes that leave the file alone, so that its pages are no longer fetched ahead.
				rig.Check(t, c.Launch())
				c.torpor("actor", "exec", "a", "--durable", "--", "true")
				rig.Check(t, c.Stop())
			}
			rig.Check(t, c.Launch())
			rig.Equal(t, "the digest of a file in memory", c.torpor("actor", "exec", "a", "--", "sha256sum", "/dev/shm/f"), want)
		})
	}
}
