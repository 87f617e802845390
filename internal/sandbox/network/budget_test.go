package network

import "testing"

func TestGreedyGuestsShareOneBudget(t *testing.T) {
	b := flowBudget{size: minFlowMemory}
	cost := smallBuffers.heap()
	const guests = 50
	for guest := range guests {
		var flows int64
		for flows < maxFlows && b.take(cost, flows*cost, flows < assuredFlows) {
			flows++
		}
		if flows < assuredFlows || guest == 0 && flows < maxFlows {
			t.Errorf("guest %d got %d flows", guest, flows)
		}
	}
	if most := b.size + guests*assuredFlows*cost; b.used > most {
		t.Errorf("the guests hold %d bytes, which is more than %d", b.used, most)
	}
}

// This test takes the whole process's budget, so it must not be parallel.
func TestAGuestCanLookUpANameWhenTheBudgetIsUsedUp(t *testing.T) {
	l, port := outside(t)
	go echo(l)
	g := newGuest(t)
	g.connect(t, "127.0.0.1", "listed.test").OpenEgress(alwaysOpen)
	flowMemory.take(minFlowMemory, 0, true)
	defer flowMemory.give(minFlowMemory)
	for i := range assuredFlows + 1 {
		if _, err := g.resolve(t, "listed.test"); err != nil {
			t.Fatalf("with %d connections, a lookup failed: %v", i, err)
		}
		if _, err := g.dial(t, HostIP, port); (err == nil) != (i < assuredFlows) {
			t.Fatalf("connection %d gave the error %v", i+1, err)
		}
	}
}
