package e2b

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientThatIsCutOffHoldsUpItsSandboxOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := &New(Config{}).tellings
		expect := func(when string, want bool) {
			synctest.Wait()
			if waits := len(all.of("a")) > 0; waits != want {
				t.Errorf("%s, another call waits: %v", when, waits)
			}
		}
		recorded := false
		deliver := func() bool {
			expect("just after the report", true)
			time.Sleep(3 * time.Second)
			expect("after 3 s with no acknowledgement", false)
			return true
		}
		all.begin("a")(deliver, func() {
			time.Sleep(time.Minute)
			expect("while a late acknowledgement is recorded", true)
			recorded = true
		})
		expect("at the end", false)
		if !recorded {
			t.Error("a late acknowledgement was not recorded")
		}
	})
}
