package nodelog_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/torpor-dev/torpor/internal/nodelog"
	"github.com/torpor-dev/torpor/internal/nodelog/nodelogtest"
)

// BenchmarkLog reports processor time too, which is that of the writer and all seven keepers.
func BenchmarkLog(b *testing.B) {
	processorTime := func() int64 {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Utime.Nano() + usage.Stime.Nano()
	}
	entry := make([]byte, 72)
	for _, kind := range []string{"append", "check"} {
		for _, callers := range []int{1, 16, 256} {
			b.Run(fmt.Sprint(kind, "/", callers), func(b *testing.B) {
				w := openOnAll(b, nodelogtest.Start(b, 4, 3))
				begin := w.Check
				if kind == "append" {
					begin = func() nodelog.Ticket { return w.Append(entry) }
				}
				b.ResetTimer()
				before := processorTime()
				var begun atomic.Int64
				var calling sync.WaitGroup
				for range callers {
					calling.Go(func() {
						for begun.Add(1) <= int64(b.N) && nodelog.Wait(b.Context(), begin()) == nil {
						}
					})
				}
				calling.Wait()
				must(b, w.Err())
				b.ReportMetric(float64(processorTime()-before)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
