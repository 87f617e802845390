package daemon

import (
	"testing"
	"time"
)

func TestANodeLendsOnlyWhatGuestsLackAndTheSlackCovers(t *testing.T) {
	t.Parallel()
	var d daemon
	for d.Memory = 256 << 20; d.Memory <= 64<<30; d.Memory += d.Memory / 3 {
		for live := int64(0); live < 2*d.heapMemory(); live += d.heapMemory() / 7 {
			most := d.lendable(live)
			if most.heap > minSlack || most.heap > 0 && d.heapMemory()-most.heap < heapFor(live) || most.warm >= d.warmMemory() {
				t.Fatalf("a node of %d bytes, with %d live, would lend %+v", d.Memory, live, most)
			}
			for _, lack := range []int64{-1 << 20, 0, 1 << 20, 70 << 20, 1 << 40} {
				lent := most.upTo(lack)
				if lent.total() != min(max(lack, 0), most.total()) || lent.heap > most.heap || lent.warm > most.warm {
					t.Fatalf("guests that lack %d bytes get %+v of %+v", lack, lent, most)
				}
			}
		}
	}
	d.Memory = 691 << 20
	if got := d.lendable(88 << 20).total(); got < 80<<20 {
		t.Errorf("a small node with a usual heap lends only %d MiB", got>>20)
	}
}

func TestTheGuestsNeedOutlastsALullAndThenFalls(t *testing.T) {
	t.Parallel()
	var need guestsNeed
	now := time.Now()
	need.note(200<<20, now)
	if got := need.note(0, now.Add(needLasts)); got != 200<<20+nextWakes {
		t.Errorf("in a lull it is %d", got)
	}
	if got := need.note(0, now.Add(needLasts+time.Second)); got != nextWakes {
		t.Errorf("later it is %d", got)
	}
}
