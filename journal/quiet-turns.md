# A turn that goes quiet

2027-01-08. Status: in use.

An agent with no client was put to sleep in the middle of its turn if a tool slept for 15 s, or an answer under TLS paused for 2 minutes. The turn then stalled until the next request.
The gap between two calls now lasts while a process that the turn started is there, for one timed wait, and while an answer may be unfinished.
Such a guest stays waiting for longer, but gives way when RAM is short. [docs/waiting.md](../docs/waiting.md#outbound-calls) has the rules.

    make build rootfs && go test ./test ./internal/policy/lifecycle -run 'TestATurnGoesOnAfterALongSleep|TestAGapLasts'

## The problem

Nothing tells the node that a turn is over. A guest that sleeps between two calls and a server that has finished both have every task blocked, and both may have timers.
A stress test listed the two limits among the ways to lose work under default settings.

## The options

Only the chosen ones were built. The others were weighed on paper.

| option | verdict |
|---|---|
| A longer gap | It moves the limit, and every turn pays for it. |
| Wake the actor for its next timer, as a running E2B sandbox is | Python's `serve_forever` has a timer every 0.5 s, and Node's HTTP server one every 30 s. Those hide a tool's timer, and would keep every such actor awake until `--max-busy`. |
| **A process that has started since the last answer** | That is what a tool is, however it waits. A server that a tool leaves behind counts only until the agent's next answer. |
| **One timed wait that has begun since the last answer** | That is what a pause before a retry is. An idle server's timer passes for one, but only once, so it costs one period. |
| Count a TLS connection as in use for as long as it is open | An idle pool would put off every drain, and its actor could never give way. |
| **Let the gap last while such a connection is open** | A gap puts off no drain, and gives way for RAM. It begins only after an answer that no request waited for, so an ordinary server's pool costs nothing more. |

Patch 0221 answers the first two. The node asks once, a second before a gap would end. A save interrupts each wait, so a wait that comes back with the same deadline is not taken for a new one.
The record does not keep the time of the last answer. After a move, all that has started since the last request counts, until the next answer.

## What is left

No rule can be exact, since the two guests can be the same program. These still need `Torpor-Keep-Awake`:

- a pause of many short sleeps in one process, or a second long one with no call between;
- an answer that began within a request, and pauses for 2 minutes after that request has ended normally;
- a tool that only sleeps, on an older sandbox build.

## What it costs

- A turn with no client ends up to one timer's period later, which is 30 s for a Node server. Work in that time counts as held, so a crash then raises `Torpor-Rollbacks`.
- A guest that leaves a new process or a TLS connection behind after its last answer stays waiting until that ends, until RAM is wanted, or until `--max-busy`.
  When it gives way it is resumed 10 s later, as any guest between two calls is.
- Each wait with a timeout reads the clock once more in the sentry. That was not measured.
