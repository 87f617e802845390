package gvisor

import "testing"

func TestAFrozenSentryGivesBackTheGarbageOfItsSave(t *testing.T) {
	g := newRig(t).boot()
	g.leak("child", "pipes", 24, "ok")
	check(t, g.Freeze())
	before := g.sentry.heapBytes()
	g.save()
	eventually(t, "the sentry shrinks", func() bool { return g.sentry.heapBytes() < before+worthShrinking })
	check(t, g.Thaw())
	g.leak("child", "touch", 1, "ok")
}
