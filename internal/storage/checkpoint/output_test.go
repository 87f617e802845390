package checkpoint

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/telemetry/guestlog"
)

func (r *rig) output(owner actor.UID, root actor.Root) []byte {
	r.Helper()
	chunks, err := Output(r.Context(), r.st, testKey, owner, root)
	r.must(err)
	return guestlog.Text(guestlog.Since(guestlog.Position{}, chunks))
}

func TestTheRingKeepsTheLatestOutput(t *testing.T) {
	r := newRig(t, 0, 0)
	rng := newRand(1)
	owner := actor.UID{7}
	var root actor.Root
	var all []byte
	for range 150 {
		im := r.open(owner, root)
		var printed guestlog.Buffer
		printed.SetFence(r.fence)
		for range rng.IntN(3) {
			text := noise(rng, 70)[:rng.IntN([]int{100, 100, 9000, 9000, 9000, 70 * pageSize}[rng.IntN(6)])]
			all = append(all, text...)
			printed.Write(text)
			im.AddOutput(printed.Take())
			if rng.IntN(2) == 0 {
				im.Cut() // and it fails
			}
		}
		root = r.sleep(im)
		if got := r.output(owner, root); len(got) < min(len(all), guestlog.Max) || !bytes.HasSuffix(all, got) {
			t.Fatalf("at fence %d, it has %d bytes of %d, or not the last", r.fence, len(got), len(all))
		}
	}
	r.must(Verify(t.Context(), r.st, testKey, root))
}

func TestAWakeReadsNoOutput(t *testing.T) {
	life := func(text []byte) (wake, save Stats) {
		r, owner := newRig(t, 0, 0), actor.UID{7}
		im := r.open(owner, actor.Root{})
		im.SetKernel(prose(newRand(1), 5), "build")
		im.AddOutput([]guestlog.Chunk{{Position: guestlog.Position{Fence: r.fence}, Text: text}})
		root := r.sleep(im)
		wake = r.cost(func() {
			im = r.open(owner, root)
			<-im.prefetched
		})
		im.AddOutput([]guestlog.Chunk{{Position: guestlog.Position{Fence: r.fence}, Text: text[:min(len(text), 80)]}})
		return wake, r.cost(func() { r.sleep(im) })
	}
	quietWake, quietSave := life(nil)
	wake, save := life(prose(newRand(2), 64))
	costs := fmt.Sprintf("with no output a wake costs %+v, and a save %+v; with a full ring and one more line, %+v and %+v",
		quietWake, quietSave, wake, save)
	t.Log(costs)
	if wake.StoreReads != quietWake.StoreReads || wake.Fetched > quietWake.Fetched+256 || save.Stored > quietSave.Stored+2*pageSize {
		t.Fail()
	}
}
