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
