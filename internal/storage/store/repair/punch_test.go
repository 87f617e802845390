package repair

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/storage/store/seaweed"
)

func TestABusyVolumeIsVacuumedForItsHolesOnlyWhenItMustBe(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		live, holes int64
		want        bool
	}{
		{live: 1 << 30, holes: 6 << 30},
		{live: 1 << 30, holes: 8 << 30, want: true},
		{live: 0, holes: 8 << 20},
		{live: 20 << 30, holes: 3 << 30},
		{live: 20 << 30, holes: 5 << 30, want: true},
	} {
		status := seaweed.Status{
			Disks:   []seaweed.DiskStatus{{All: 1 << 44, Free: 1 << 44}},
			Volumes: []seaweed.Volume{{Bytes: c.live + c.holes, Garbage: c.holes, Holes: c.holes}},
		}
		if got := len(dirty(withoutHoles(status), false)) > 0; got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
