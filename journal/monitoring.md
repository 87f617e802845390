# Traces, metrics and logs

2027-01-04. Status: in use.

An operator needs to see where a slow wake spent its time, but a guest's page faults belong to no request.
The node attaches each read to the request that is running, and gives a span to the first 32 reads under each parent span.
Tracing costs about 35 µs for a request to a running actor, which we could not see end to end. With tracing off it allocates nothing.

    go test ./internal/telemetry/tracing -run '^$' -bench Spans
    go test ./test/monitor -run '^$' -bench Tracing

## Which request a page fault belongs to

OpenTelemetry hands a span down in a context. But a guest outlives the request that woke it, and the pager reads under a context of its own.
So an open checkpoint has a *scope*, which names the current parent span. The node moves it from the wake to each request in turn. We first
put the scope only in the open checkpoint's own context. The trace then showed 5 reads under the span `restore`, and none under a span
`guest` that spent 128 ms faulting in 48 MiB. The test across two nodes caught that.

A wake can make thousands of reads. One span for all would hide the slow one, and a span for each would flood the queue and
drop the spans that matter. The first 32 reads under each parent get a span, and the rest are only counted. So a slow 33rd read is not seen.

We did not use the stock HTTP middleware. It records URL paths, which belong to the guests, and it would trace every call to the store, even
those of repair.

## The cost

With tracing off, every span is a nil pointer, and a test checks that nothing is allocated. With tracing on, a span takes 6.5 to 7.5 µs of
processor time, including its export (`BenchmarkSpans`). A request to a running actor has 5 spans, so it costs about 35 µs. A wake has 7
spans and one for each read. That made 12 in the trace above, and makes at most about 100.

`BenchmarkTracing` measures the cost end to end, on two nodes. This is their processor time for each operation, in three alternating runs:

| operation | tracing off | tracing on |
|---|---|---|
| a request through the other node | 7.2, 8.6, 7.4 ms | 6.5, 8.0, 7.1 ms |
| a cold wake of 8 MiB, and a pause | 114, 163, 158 ms | 129, 143, 160 ms |

All of these are from a shared machine of 32 cores with a load of 160 to 390. They show only that the cost is lost in that noise. The wake's
p99 was not measured with tracing on.

## A node that is started again

Tracing is configured by environment variables, which a node loses when it is started again from the command line in `cluster.json`.
Flags would survive there, but `OTEL_EXPORTER_OTLP_HEADERS` often holds a secret key, and there are dozens of variables.
`torpor up` writes them to a file of mode 0600 instead, and a node takes from it those that it lacks.

## Servers that Prometheus cannot reach

etcd and SeaweedFS have metrics, behind the cluster's certificates, with which Prometheus could read and write everything. An open port for
each would be new attack surface. If every node reported on every registry member and store server, the calls would grow with the square of
the cluster. So two nodes report on them. They ask only when they are scraped, and in the background, because a scrape that waited for a
dead registry would fail just when it is needed. The price is that we know only whether each server is up and how much room it has, and not
etcd's own latencies.

## SeaweedFS's log

`torpor store` replaces itself with SeaweedFS by `exec`, so that killing one pid kills the server. A parent process that rewrote its log
lines would undo that. So we use SeaweedFS's own JSON log. We accept that it says `ts` where we say `time`, and that Go's HTTP server writes
some plain lines into it.
