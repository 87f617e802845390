package gvisor

import "testing"

// BenchmarkFirstTouches times one request of a guest with a heap of 256 MiB, which has just been restored with no working set.
// Without a loan its pages come from RAM, with nothing to decode, and it is swept after 128 faults.
func BenchmarkFirstTouches(b *testing.B) {
	r := newRig(b)
	r.sweepAfter = func() int { return 128 }
	g := r.boot()
	g.do("heap", 256, 1)
	from := g.sleep()
	from.memory.used = nil
	shared := newOrigin(b, from)
	requests := []string{"read/1000/1/1", "read/65536/1/1", "write/1000/1/1", "write/4000/1/1", "write/4096/16/1", "write/65536/1/1"}
	for _, request := range requests {
		for _, mode := range []string{"own", "loan"} {
			b.Run(request+"/"+mode, func(b *testing.B) {
				var held int64
				for b.Loop() {
					b.StopTimer()
					r.lender = nil
					if mode == "own" {
						g = r.restore(from)
					} else {
						borrower := r.borrow(from, shared, "")
						borrower.awaitLoan()
						g = borrower.guest
					}
					g.do("ping")
					b.StartTimer()
					g.do(request)
					b.StopTimer()
					held = g.Usage().Present
					g.Close()
					b.StartTimer()
				}
				b.ReportMetric(float64(held)/mib, "MiB")
			})
		}
	}
}
