package gc

import (
	"testing"

	"github.com/torpor-dev/torpor/internal/registry/registrytest"
	"github.com/torpor-dev/torpor/test/knownbug"
)

func TestASaveThatWasUnderWayAtARebuildIsCollected(t *testing.T) {
	if knownbug.Open(t, "NEW-125") {
		return
	}
	w := newWorld(t)
	in := w.wake("a")
	in.upload(10)()
	dump := registrytest.DumpOf(t, w.reg)
	in.upload(10)

	w.reg = dump.Rebuild(t).Connect(t)
	must(w.reg.Delete(w.ctx, "a"))
	w.drain()
	w.scrub()
	w.settles(w.box.Root)
}
