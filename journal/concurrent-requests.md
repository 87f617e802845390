# Concurrent requests

2027-01-08. Status: in use.

A web app in a sandbox served one request at a time: of 20 requests of 1 s, ten got 503, a long poll blocked the request that would end it, and a slow page locked commands out.
Requests to other ports, calls of the guest agent and those of a `--concurrent` template now hold up neither later requests nor cuts.
One that is open across a cut belongs to the epoch of its response, and counts as lost until that is saved.

    go test ./internal/router -run 'Concurrent|Open|Burst|Response' && sudo go test ./test -run TwoHundred

## A cut in the middle of a request

Requests that overlap may never leave a moment with none open, and promise 1 still wants a checkpoint every `--checkpoint-every`.

| option | result |
|---|---|
| Hold new requests until the open ones have begun their responses, and then cut. | A long poll waits for a request that is held. That is the fault that we set out to mend. |
| Cut at any time, and keep the epoch of the delivery. | Checkpoint 1 makes an answer of epoch 1 look safe, though it has only half of that work. |
| Cut at any time, and commit only once the open requests have answered. | That checkpoint still has half of each, and one long poll stops all commits. |
| Count as lost everything from the oldest open request on. | It needs no new field. But `lost` then names durable answers, for as long as one poll is open. |
| **Cut at any time. A response has the epoch in which it begins, and the record lists the requests that were open.** | Chosen. |

The ledger of such a checkpoint has each open id as undone, so whoever restores it answers a repeat with 410 and needs no list. The live ledger takes that back when the response begins.
The record's list is for `lost`. It has at most 4,096 requests, as ranges.

A restored guest is in the middle of those requests, and may finish them. `lost` therefore means "not safe", and a client must not take it for "did nothing". Streams were always so.

## A burst

One step in the registry for each request, in turn, takes about 3 ms, so 200 would use 0.6 s. Up to 32 that wait for one port now share a step.

Python's `http.server` has a backlog of 5, and a full backlog drops a SYN in silence. The actor's goroutine used to dial before it spent an id, and would have waited there, with every other port behind it.
Now it asks the sandbox whether the port listens, and each request dials for itself, after the one before it. The price: if the server exits meanwhile, those requests get 502 `interrupted`, as they would in its backlog.

200 requests of 1 s went at once to another port of one actor, through four routers on 32 cores. Each row has six runs.

| server | the last answer came after |
|---|---|
| Node | 1.32 to 1.51 s |
| Python, with a thread for each request and a backlog of 1,024 | 1.36 to 1.47 s |
| Python, with a thread for each request and its usual backlog of 5 | 1.70 to 1.92 s |

On a machine with a load of 150, Node took up to 1.9 s and Python up to 3.9 s.

## What else changed

- A pause, a move and a drain treat an open concurrent request as a stream. To wait for it without end would let one long poll lock its actor for an hour.
- A replaced timer is dropped by epoch. It was dropped by seq, and with answers out of order request 6 would have dropped the timer that request 5 set after it.
- Order stays strict. A concurrent request that arrives behind a request which is itself held, for the template's own port, waits with it.

## What we got wrong

- **That the epoch of a response needs no step.** Only a delivery or a commit told the registry of an epoch. A late response could show epoch 2, and a crash would then begin epoch 2 again. It now makes a hold first.
- **That a call of the guest agent is like any other.** A pause cut calls with input before they had begun their responses, and the agent could not say afterwards whether it had them.
  `TestHardCases/stdin-and-a-pause` found that. The order of such calls had also rested on the mailbox. [`agentcalls.go`](../internal/node/agentcalls.go) keeps both rules, for old agents too.
- **That a quicker SYN would help Python.** Trying again after 3 ms, in place of 20, gained nothing: the last of 200 answers came after 2.05 to 2.45 s, against 1.70 to 2.15 s, at a load of 35 to 70.
  With a backlog of 1,024 the requests waited under 20 ms in the node, and took as long in all at that load. On a quiet machine the small backlog does cost 0.3 s, and we did not try the quicker SYN there.
