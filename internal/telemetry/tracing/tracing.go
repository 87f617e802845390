// Package tracing sends OpenTelemetry spans. Until Start has found that the environment asks for
// them, every Span and Scope is nil, and their methods do nothing.
//
// A span holds only what is given to Set and End. Never give it a path, a header or a guest's output.
package tracing

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracehttp"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/sdk/resource"
	sdk "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/trace"

	"github.com/torpor-dev/torpor/internal/actor"
)

// flushFor bounds how long a stopping process tries to send its last spans.
const flushFor = 3 * time.Second

// tracer is nil while tracing is off.
var tracer trace.Tracer

// Start turns tracing on, if the OTEL_* variables say so. It comes before any other use of the package.
func Start(ctx context.Context, node string, log *slog.Logger) (stop func(), err error) {
	// Tracing shows where a request's time went. It is off by default because it needs a collector, and costs about 35 µs a request.
	// Turn it on to look into slow wakes. Its gain was not measured. See journal/monitoring.md.
	kind := os.Getenv("OTEL_TRACES_EXPORTER")
	if strings.EqualFold(os.Getenv("OTEL_SDK_DISABLED"), "true") || kind == "none" || kind+setting("ENDPOINT") == "" {
		return func() {}, nil
	}
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { log.Warn("could not send spans", "error", err) }))
	var exporter sdk.SpanExporter
	protocol := cmp.Or(setting("PROTOCOL"), "http/protobuf")
	switch {
	case kind != "" && kind != "otlp":
		err = fmt.Errorf("OTEL_TRACES_EXPORTER is %q: use otlp or none", kind)
	case protocol == "http/protobuf":
		exporter, err = otlptracehttp.New(ctx)
	case protocol == "grpc":
		exporter, err = otlptracegrpc.New(ctx)
	default:
		err = fmt.Errorf("the OTLP protocol is %q: use http/protobuf or grpc", protocol)
	}
	if err != nil {
		return nil, err
	}
	identity := resource.WithAttributes(attribute.String("service.name", "torpor"), attribute.String("service.instance.id", node))
	self, err := resource.New(ctx, identity, resource.WithFromEnv())
	if err != nil {
		return nil, fmt.Errorf("read OTEL_RESOURCE_ATTRIBUTES: %w", err)
	}
	provider := sdk.NewTracerProvider(sdk.WithBatcher(exporter), sdk.WithResource(self)) // a full queue drops spans
	tracer = provider.Tracer("torpor")
	return func() {
		flushing, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushFor)
		defer cancel()
		_ = provider.Shutdown(flushing)
	}, nil
}

// setting reads an OTLP exporter's variable, and prefers the one that is specific to traces.
func setting(name string) string {
	return cmp.Or(os.Getenv("OTEL_EXPORTER_OTLP_TRACES_"+name), os.Getenv("OTEL_EXPORTER_OTLP_"+name))
}

// Parent names a span of another process, as a traceparent header does.
type Parent struct{ Span, State string }

type parentKey struct{}

// WithParent has the next Begin continue the trace that a client's header names.
func WithParent(ctx context.Context, h http.Header) context.Context {
	if tracer == nil {
		return ctx
	}
	return context.WithValue(ctx, parentKey{}, Parent{h.Get("Traceparent"), h.Get("Tracestate")})
}

// ParentOf returns what WithParent was given.
func ParentOf(ctx context.Context) (p Parent) {
	if tracer != nil {
		p, _ = ctx.Value(parentKey{}).(Parent)
	}
	return p
}

// Span is a step of some work.
type Span struct {
	span  trace.Span
	calls atomic.Int64 // calls counts the calls to the store.
}

// Begin starts this process's part of a trace. If from is not valid, it starts a new trace.
func Begin(from Parent, name string) *Span {
	if tracer == nil {
		return nil
	}
	fields := propagation.MapCarrier{"traceparent": from.Span, "tracestate": from.State}
	ctx := propagation.TraceContext{}.Extract(context.Background(), fields)
	_, span := tracer.Start(ctx, name, trace.WithSpanKind(trace.SpanKindServer))
	return &Span{span: span}
}

// Child starts a child span of s, with the given start time.
func (s *Span) Child(name string, began time.Time) *Span {
	if s == nil || !s.span.SpanContext().IsSampled() {
		return nil
	}
	_, span := tracer.Start(trace.ContextWithSpan(context.Background(), s.span), name, trace.WithTimestamp(began))
	return &Span{span: span}
}

// Past adds a child span that has already ended.
func (s *Span) Past(name string, began, ended time.Time) {
	if c := s.Child(name, began); c != nil {
		c.span.End(trace.WithTimestamp(ended))
	}
}

// Set adds the attribute torpor.KEY.
func (s *Span) Set(key, value string) {
	if s != nil {
		s.span.SetAttributes(attribute.String("torpor."+key, value))
	}
}

// SetNumber is Set for a number.
func (s *Span) SetNumber(key string, value int64) {
	if s != nil {
		s.span.SetAttributes(attribute.Int64("torpor."+key, value))
	}
}

// End ends the span. It records only the code of err, because the text may quote a client or a guest. Only the first call
// counts.
func (s *Span) End(err error) {
	if s == nil {
		return
	}
	if n := s.calls.Load(); n > 0 {
		s.SetNumber("store_calls", n)
	}
	if err != nil {
		s.span.SetStatus(codes.Error, cmp.Or(string(actor.CodeOf(err)), "failed"))
	}
	s.span.End()
}

// Parent names s for another process.
func (s *Span) Parent() Parent {
	if s == nil {
		return Parent{}
	}
	fields := propagation.MapCarrier{}
	propagation.TraceContext{}.Inject(trace.ContextWithSpan(context.Background(), s.span), fields)
	return Parent{fields["traceparent"], fields["tracestate"]}
}
