package kv

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientLosesTouchOnlyIfNoMemberThatItKnowsHasLasted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c contact
		inDoubtAfter := func(member string) bool {
			c.sending()(member)
			_, inDoubt, _ := c.state()
			check(c.check(t.Context(), func(context.Context) error { return nil }))
			return inDoubt
		}
		for _, member := range []string{"a", "b", "c"} {
			c.dialed(member)
		}
		equal(t, "doubt before the first check", inDoubtAfter("a"), false)

		c.dialed("b")
		equal(t, "doubt after another member has restarted", inDoubtAfter("a"), false)
		equal(t, "doubt at that member's answer", inDoubtAfter("b"), false)

		early := c.sending()
		c.dialed("c")
		early("a")
		equal(t, "doubt at a new connection that only an earlier call speaks for", inDoubtAfter("c"), true)
		equal(t, "doubt after the check", inDoubtAfter("c"), false)

		time.Sleep(lostAfter)
		equal(t, "doubt after a silence", inDoubtAfter("c"), true)

		check(c.check(t.Context(), func(context.Context) error {
			c.dialed("a")
			c.sending()("a")
			return nil
		}))
		equal(t, "doubt after a loss during a check", inDoubtAfter("a"), true)
	})
}

func TestAClientLearnsAMemberWhileAnotherIsFrozen(t *testing.T) {
	for _, lasted := range []bool{true, false} {
		var c contact
		c.meet(func(yield func(string) bool) {
			yield("prompt")
			equal(t, "that member is known before the frozen one's call ends", c.wasChecked("prompt"), lasted)
		}, func() bool { return lasted })
	}
}
