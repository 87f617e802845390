package bench

import "testing"

func TestACounterIsWrongIfItLosesRepeatsOrReordersARequest(t *testing.T) {
	t.Parallel()
	c := &countsSeen{seen: map[int]bool{}}
	first, second := c.sending(), c.sending()
	if err := c.answered(2, first); err != nil {
		t.Fatalf("two requests that overlap may be delivered in any order: %v", err)
	}
	later := c.sending()
	for fault, err := range map[string]error{
		"a lost request":       c.answered(2, second),
		"a repeated request":   c.answered(4, later),
		"a request that jumps": c.answered(1, later),
	} {
		if err == nil {
			t.Errorf("%s went unnoticed", fault)
		}
	}
}
