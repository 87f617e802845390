package monitor

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"github.com/torpor-dev/torpor/test/rig"
)

const collectorKey = "key-of-the-collector"

// receiver speaks OTLP over HTTP.
type receiver struct {
	mu    sync.Mutex
	raw   []byte
	spans []span
}

type span struct {
	*tracepb.Span
	node string
}

func (rc *receiver) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var req collectorpb.ExportTraceServiceRequest
	if r.URL.Path != "/v1/traces" || r.Header.Get("Key") != collectorKey || proto.Unmarshal(body, &req) != nil {
		w.WriteHeader(http.StatusBadRequest)
		return
	}
	rc.mu.Lock()
	defer rc.mu.Unlock()
	rc.raw = append(rc.raw, body...)
	for _, from := range req.ResourceSpans {
		var node string
		for _, a := range from.Resource.Attributes {
			if a.Key == "service.instance.id" {
				node = a.Value.GetStringValue()
			}
		}
		for _, scope := range from.ScopeSpans {
			for _, s := range scope.Spans {
				rc.spans = append(rc.spans, span{s, node})
			}
		}
	}
}

const clientSpan = "00f067aa0ba902b7"

// paths gives each span of a trace by its line of descent from the client's, such as "router@node-1/node@node-2/queue".
func (rc *receiver) paths(trace string) map[string][]span {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	paths := map[string][]span{}
	var descend func(id, path, node string)
	descend = func(id, path, node string) {
		for _, s := range rc.spans {
			if hex.EncodeToString(s.TraceId) == trace && hex.EncodeToString(s.ParentSpanId) == id {
				own := path + s.Name
				if s.node != node {
					own += "@" + s.node
				}
				paths[own] = append(paths[own], s)
				descend(hex.EncodeToString(s.SpanId), own+"/", s.node)
			}
		}
	}
	descend(clientSpan, "", "")
	return paths
}

func newTrace(flags string) (trace, header string) {
	id := make([]byte, 16)
	rand.Read(id)
	return hex.EncodeToString(id), fmt.Sprintf("Traceparent: 00-%x-%s-%s", id, clientSpan, flags)
}

const onNode = "router@node-1/node@node-2/"

func awaitSpans(t *testing.T, trace string, want ...string) (paths map[string][]span) {
	t.Helper()
	poll.Eventually(t, func() error {
		paths = collector.paths(trace)
		for _, path := range want {
			if paths[onNode+path] == nil {
				return fmt.Errorf("no span %s among %v", onNode+path, slices.Sorted(maps.Keys(paths)))
			}
		}
		return nil
	})
	return paths
}

func TestOneTraceCrossesRouterNodeAndStore(t *testing.T) {
	shared.restart(t, "node-2") // The node restarts by its argv, from a process that has no OTEL variables.
	c := shared.router(t, 0)
	send(t, 200, c, "POST /v1/nodes/node-1/drain?force=true")
	defer send(t, 200, c, "DELETE /v1/nodes/node-1/drain")
	id := newActor(t, c)

	unsampled, header := newTrace("00")
	got := string(send(t, 200, c, ask(id, "keep=48&hold=1h"), header).Body)
	if !strings.Contains(got, unsampled) || !strings.HasSuffix(got, "-00") {
		t.Errorf("for %s, the guest got %q", header, got)
	}
	trace, header := newTrace("01")
	send(t, 200, c, "POST /v1/actors/"+id+"/pause?drop=true", header)
	awaitSpans(t, trace, "save/cut", "save/store put", "save/commit")

	trace, header = newTrace("01")
	resp := send(t, 200, c, "POST /v1/actors/"+id+"/http/hush-path?keep=48&out=hush-query", header,
		"Torpor-Durable: true", "Idempotency-Key: hush-key", "Cookie: hush-header")
	paths := awaitSpans(t, trace, "queue", "restore/lease", "restore/store read", "deliver", "guest",
		"save/cut", "save/store put", "save/commit")
	if want := fmt.Sprintf("00-%s-%x-01", trace, paths[onNode+"guest"][0].SpanId); string(resp.Body) != want {
		t.Errorf("the guest got the traceparent %q, want %q", resp.Body, want)
	}
	for path, spans := range paths {
		if len(spans) > 32 {
			t.Errorf("%d spans are %s", len(spans), path)
		}
	}

	// No recent wake has read these pages, so they are not fetched ahead.
	other := newActor(t, c)
	send(t, 200, c, ask(other, "keep=48"))
	for range 9 {
		pause(t, c, other, "memory")
		send(t, 200, c, ask(other, ""))
	}
	pause(t, c, other, "true")
	trace, header = newTrace("01")
	send(t, 200, c, ask(other, "keep=48"), header)
	awaitSpans(t, trace, "guest/store read")

	trace, header = newTrace("01")
	send(t, 502, c, ask(id, "err=hush-crash&then=exit"), header)
	if got := awaitSpans(t, trace, "guest")["router@node-1"][0].Status.GetMessage(); got != "interrupted" {
		t.Errorf("a crash gave the router's span the status %q", got)
	}

	collector.mu.Lock()
	defer collector.mu.Unlock()
	if slices.ContainsFunc(collector.spans, func(s span) bool { return hex.EncodeToString(s.TraceId) == unsampled }) {
		t.Error("a trace that the client had not sampled was sent")
	}
	if bytes.Contains(collector.raw, []byte("hush")) || bytes.Contains(collector.raw, []byte(c.Token)) {
		t.Error("a span quotes a request, or a guest")
	}
	if info, err := os.ReadFile(filepath.Join(shared.Dir(), "cluster.json")); err != nil || bytes.Contains(info, []byte(collectorKey)) {
		t.Errorf("cluster.json has the collector's key, or cannot be read (%v)", err)
	}
}

// BenchmarkTracing gives the nodes' processor time too, which a busy machine distorts less.
func BenchmarkTracing(b *testing.B) {
	sink := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { io.Copy(io.Discard, r.Body) }))
	defer sink.Close()
	clusters := map[string]testCluster{}
	for mode, endpoint := range map[string]string{"off": "", "on": sink.URL} {
		r := newCluster(nil, "OTEL_EXPORTER_OTLP_ENDPOINT="+endpoint)
		r.Start(b)
		rig.Check(b, r.addGuest())
		clusters[mode] = r
	}
	for _, work := range []string{"call", "wake"} {
		for _, mode := range []string{"off", "on", "on", "off", "off", "on"} {
			b.Run(work+"/"+mode, func(b *testing.B) {
				r := clusters[mode]
				c := r.router(b, 0)
				id := newActor(b, c)
				rig.Check(b, c.Resume(b.Context(), id, "node-2"))
				before := r.scrape(b)
				for b.Loop() {
					send(b, 200, c, ask(id, "keep=8"))
					if work == "wake" {
						send(b, 200, c, "POST /v1/actors/"+id+"/pause?drop=true")
					}
				}
				const cpu = "process_cpu_seconds_total"
				b.ReportMetric((r.scrape(b)[cpu]-before[cpu])*1e6/float64(b.N), "node-µs/op")
			})
		}
	}
}
