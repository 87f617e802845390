# Traces, metrics and logs

## Whose fault is a page fault?

OpenTelemetry hands a span down in a context. But a guest outlives the request that woke it, and the pager reads under a context of
its own. So an image has a *scope*, which the node moves from the wake to each request. We first put it only in the image's context.
The trace then showed 5 reads under `restore`, and none under a `guest` that spent 128 ms faulting in 48 MiB. The test across two nodes caught that.

A wake can make thousands of reads. One span for all would hide the slow one, and a span for each would flood the queue and
drop the spans that matter. The first 32 under each parent get one, and the rest are counted. So a slow 33rd is not seen.

We did not use the stock HTTP middleware. It records paths, which are the guests', and would trace every call to the store, repair's too.

## The cost

Off, every span is a nil pointer: no allocation, which a test checks. On, a span takes 6.5 to 7.5 µs of processor time with its export (`BenchmarkSpans`).
A request to a running actor has 5, so about 35 µs. A wake has 7 and its reads: 12 in the trace above, and at most about 100.

End to end (`BenchmarkTracing`), the two nodes' processor time for each operation, in three alternating runs:

| | off | on |
|---|---|---|
| a request through the other node | 7.2, 8.6, 7.4 ms | 6.5, 8.0, 7.1 ms |
| a cold wake of 8 MiB, and a pause | 114, 163, 158 ms | 129, 143, 160 ms |

All of these are from a shared machine of 32 cores with a load of 160 to 390. They show only that the cost is lost in that noise. The wake's p99 was not measured with tracing on.

## A node that is started again

Flags would survive in `cluster.json`'s argv, but `OTEL_EXPORTER_OTLP_HEADERS` is often a key, and there are dozens of variables.
`torpor up` writes them to a file of mode 0600 instead, and a node takes from it those that it lacks.

## Members that Prometheus cannot reach

etcd and SeaweedFS have metrics, behind the cluster's certificates, with which Prometheus could read and write everything. An open port for
each would be new attack surface. If every node reported every member, that would be all-to-all. So two nodes do, and only when scraped, in the background:
a scrape that waited for a dead registry would fail just when it is needed. The price is that we have only *up* and *room*, and not etcd's own latencies.

## SeaweedFS's lines

`torpor store` becomes SeaweedFS, so that killing one pid kills the server. A parent that rewrote its lines would undo that.
We use its own JSON, and live with `ts` for `time`, and with the plain lines that Go's HTTP server writes past it.
