package agent

import (
	"slices"
	"testing"

	"github.com/torpor-dev/torpor/internal/agent/protocol"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestAWatchMissesNoChangeInAFolderThatWasJustRenamed(t *testing.T) {
	t.Parallel()
	b := newBox(t)
	b.sh(`mkdir -p w/old/{1..300} w/leaves/inner && touch w/old/99/kept w/old/99/removed w/leaves/inner/file`)
	watch, err := b.Watch(b.ctx, "w", true)
	rig.Check(t, err)
	defer watch.Close()
	b.sh(`python3 -c '
import os
os.rename("w/old", "w/new")
os.remove("w/new/99/removed")
os.chmod("w/new/99/kept", 0o600)
os.rename("w/leaves", "outside")
os.remove("outside/inner/file")
os.mkdir("w/end")'`)

	var got []string
	for {
		change, err := watch.Next()
		rig.Check(t, err)
		if change.Name == "end" {
			break
		}
		got = append(got, change.Type+" "+change.Name)
	}
	want := []string{
		protocol.Renamed + " old",
		protocol.Created + " new",
		protocol.Removed + " new/99/removed",
		protocol.Chmodded + " new/99/kept",
		protocol.Renamed + " leaves",
	}
	if !slices.Equal(got, want) {
		t.Errorf("the watch reported %q, want %q", got, want)
	}
}
