# Bytes that a guest has not read

2027-01-08. Status: in use.

A restore threw away what a guest had been sent and had not read. A request's body of 60,000 bytes ended after 7,982 with a clean end of file, a sandbox lost an answer, and a move made a guest repeat a call.
The sentry now keeps those bytes, and ends a connection cleanly only if nothing was to follow. The node waits for TCP's acknowledgement, and no longer guesses when an answer has been read.
It costs one call to the sentry at a cut that has a request open. [docs/waiting.md](../docs/waiting.md#unread-bytes) has the rules.

    make build rootfs && go test ./test ./internal/sandbox/gvisor ./internal/sandbox/network -run 'Unread|Acknowledged|ReadAfterADurable|HasArrivedMoves|WholeRequest|OnAnOlderBuild'

## The problem

A stress test by somebody who had not written the code found three faults. None needed a crash, and none raised `Torpor-Rollbacks`.

| what the guest did | what happened to it | what it got |
|---|---|---|
| It gave a durable 202, and read the body of 60,000 bytes 3 s later. | a move, a drain, a drop or a crash | 7,982 bytes, and end of file |
| It took 20 s over an answer of 4,000 bytes. | It gave way for RAM. | 940 bytes, and `ECONNRESET`, 3 times of 3 |
| It ran a tool for 5 s before it read an answer of 500 or 8,000 bytes. | a move or a drain | a reset, so the server got the call twice, 5 times of 5 |

They had one cause. gVisor saves each socket's receive queue, and then purges it at the restore if the peer is outside.
[NEW-70](bugs/NEW-70.md), [NEW-71](bugs/NEW-71.md) and [NEW-190](bugs/NEW-190.md) had each added a guess at when the guest has read enough: 2 s after the last byte, or once all its tasks had blocked.
A guest can block on anything, so no such guess is right.

## The options

| option | verdict |
|---|---|
| Wait until the guest has read everything, by the count of patch 0210. | A guest that never reads would put off every move, and a crash after a durable answer would still lose the body. It is kept only for older builds. |
| Keep the unread bytes in the node, and send them again on a new connection. | The guest's socket is the old connection, so it cannot be done without the sentry's help. |
| Keep connections alive across a restore. | The node's stack has no saved form, and the server's socket cannot move. |
| **Keep the receive queue, and its end.** | The bytes are in the checkpoint already. Patch 0220 has about a hundred lines. |

The first three were weighed on paper.

## Which end the guest gets

A FIN means that all has arrived. But the node does not close its side after a request, since many servers take that for a client that has gone.
So at the cut of a durable answer, a whole request and half of one look alike to the sentry. Both used to end cleanly, because a reset after each request is an error that servers log, or die of.
Before each cut the node now names the connections whose request is written to its end and acknowledged. Every other connection ends with a reset, so a mistake is on the safe side.

Two things in Linux's own behaviour would have turned a reset into a clean end, so outside connections differ from Linux in both:

- Linux reports a reset once, to whichever call comes first. A write or a `getsockopt` takes it, and the read after the last byte then gives end of file. Here each such read gives the reset.
- Linux shows the hang-up to `poll` while bytes are still unread. libuv takes a short read after a hang-up for end of file. Here the hang-up shows after the last byte. That is from knowledge of libuv's source, and the test checks `poll` and not Node.

We thought of accepting writes until the last byte is read, so that a client of HTTP/2 could acknowledge frames and read on. But a guest that only writes, and has a greeting unread, would lose its bytes for ever with no error.

## What the node knows

gVisor's stack has no call that says how much is unacknowledged. But a send buffer of one byte is writable only when it is empty, and the node sets that size before each write anyway.
The node asks only when a connection would otherwise be idle, first after 1 ms and at last once a second.

Bytes that reach a stopped guest make it count as changed, so its next periodic checkpoint has them. They do not while it is being lowered or is frozen.
A server that streams would otherwise keep it from ever leaving RAM. A lowered guest keeps its sentry, and a frozen one gets a reset.

## A fault beside it

A save marked a connected socket to be ended at the restore, and no later save took the mark off. A socket that had ended in between came back as one that had never been connected,
and its read gave `ENOTCONN`. So did any outside socket after its second restore. The patch clears the mark.

## What was deleted, and what stays

`afterEnd`, `LastUnread`, `MayHaveYetToRead` and the rule that a guest with an open connection must be blocked before it gives way are gone.
Patch 0210 stays. A guest that is still reading a download or a large body is kept awake by it, which is a matter of progress and no longer of loss.

An actor on an older build is followed through every answer with that count. On the build of format 3, which has no count, only its close or 2 minutes end the call.
Both are at least as long as the guesses were.

## What it costs

- A guest that leaves more unread than its window takes, about 512 KiB, has a hold until it reads, or until `--max-busy`. A move waits for it until its deadline.
- A WebSocket's server gets a reset after a crash or in a fork, where it used to get end of file.
- On an older build, a guest that answers, leaves a small body unread and does not hang up has the end of its answer 8 s late.
