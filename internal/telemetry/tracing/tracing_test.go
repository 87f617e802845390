package tracing

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
)

func start(t testing.TB, endpoint string) (stop func()) {
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", endpoint)
	stop, err := Start(t.Context(), "n", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { stop(); tracer = nil })
	return stop
}

func wake(ctx context.Context, faults int) {
	s := Begin(ParentOf(WithParent(ctx, http.Header(nil))), "node")
	s.Set("actor", "a")
	s.Past("queue", time.Time{}, time.Time{})
	ctx = NewScope(s).In(ctx)
	for range faults {
		StoreCall(ctx, "store read", 1).End(nil)
	}
	s.End(errFailed)
}

var errFailed = errors.New("failed")

func TestItIsOffUnlessAskedForAndThenAllocatesNothing(t *testing.T) {
	start(t, "")
	t.Setenv("OTEL_SDK_DISABLED", "true")
	start(t, "http://127.0.0.1:1")
	if n := testing.AllocsPerRun(1000, func() { wake(context.Background(), 10) }); n != 0 || tracer != nil {
		t.Errorf("%v allocations, and the tracer is %v", n, tracer)
	}
}

type receiver struct {
	collectorpb.UnimplementedTraceServiceServer
	spans atomic.Int64
	calls chan int64
}

func (r *receiver) Export(_ context.Context, req *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	for _, s := range req.ResourceSpans[0].ScopeSpans[0].Spans {
		r.spans.Add(1)
		for _, a := range s.Attributes {
			if a.Key == "torpor.store_calls" {
				r.calls <- a.Value.GetIntValue()
			}
		}
	}
	return new(collectorpb.ExportTraceServiceResponse), nil
}

func TestThousandsOfFaultsMakeFewSpans(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	r, server := &receiver{calls: make(chan int64, 1)}, grpc.NewServer()
	collectorpb.RegisterTraceServiceServer(server, r)
	go server.Serve(l)
	t.Cleanup(server.Stop)
	t.Setenv("OTEL_EXPORTER_OTLP_PROTOCOL", "grpc")
	t.Setenv("OTEL_EXPORTER_OTLP_TIMEOUT", "300000")
	t.Setenv("OTEL_BSP_SCHEDULE_DELAY", "10")
	start(t, "http://"+l.Addr().String())
	wake(t.Context(), 5000)
	if calls := <-r.calls; calls != 5000 || r.spans.Load() != maxStoreCalls+2 {
		t.Errorf("%d calls were counted, in %d spans", calls, r.spans.Load())
	}
}

// BenchmarkSpans counts the processor time of the exporter too, and of a collector that reads nothing.
func BenchmarkSpans(b *testing.B) {
	sink := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }))
	defer sink.Close()
	b.Setenv("OTEL_BSP_MAX_QUEUE_SIZE", "1000000") // so that none is dropped
	stop := start(b, sink.URL)
	cpu := func() int64 {
		var u syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &u)
		return u.Utime.Nano() + u.Stime.Nano()
	}
	before := cpu()
	for b.Loop() {
		wake(context.Background(), 8)
	}
	stop()
	b.ReportMetric(float64(cpu()-before)/float64(b.N)/10, "cpu-ns/span")
}
