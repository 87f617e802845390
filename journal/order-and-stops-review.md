# A second reading of order by refusal, and of stops

2027-01-10. Status: a record.

A tester who wrote none of it read [order by refusal](order-by-refusal.md), [the second signal](second-signal.md) and [partial cuts](partial-cuts.md), and tried them on three real nodes.
With no fault at all, large requests were refused as passed, and late ones were held. `torpor up` could still give up work by itself. A short stall could break the order. All are mended.

    go test ./internal/router -run 'LargeOne|LateRequest'

## Refusals and holds with no fault

Plain clients called one actor through three routers, on four crowded cores. Each scene ran once for each build, for 8 to 15 s. A counter was added to `yieldsAfterDelay`.

| scene | before: refused, held, of | after: refused, held, of |
|---|---|---|
| One client uses the routers in turn, and drops the actor before each call | 0, 0, 135 | 0, 0, 116 |
| Three clients, and a drop every 0.7 s | 0, 1, 1,120 | 0, 0, 1,141 |
| The same, while 11 more actors compete for 6 workers | 0, **42**, 350 | 0, 2, 408 |
| Bodies of 4 MiB, beside small requests at the holder's router | 0, 0, 91 large | 0, 0, 84 large |
| Bodies of 48 MiB, beside small requests at the holder's router | **6**, 2, 7 large | 0, 0, 6 large |

**A large body was passed on its way to the node,** and so was each repeat of it. A body of over 1 MB now reserves its place first, and others wait for it 100 ms longer for each MB.
That is the price of order: the small client got 28 answers in the last scene, where it had got 191. To widen the 100 ms for large bodies would have cost nothing, and was turned down because it delivers out of order.

**The hold after a delay met every request that a busy node had turned back,** for 10 to 250 ms. Now the router must have met a fault: a node that it could not reach, a failed read, or a quick step that took over 250 ms. A message that was 250 ms late counts too.
We had guessed that one client which uses routers in turn would suffer most. It is seldom 100 ms late unless nodes are busy.

A plain Go client now sends a passed request again. The command line did so already, since it uses `Retrying`. The checkers' clients use neither, so they still see each refusal.

## Faults with several routers

Eight requests went to the routers in turn, 200 ms apart, while the actor's node was killed or frozen. After two kills and a freeze past the lease, all 24 were answered in order.

**After a freeze of 1.6 s they ran as 0, 3, 2, 5, 1, and three were refused.** It happened whenever a router had sent that node nothing before, as after either's start: its first message had no other to be compared with.
That one now goes by the two wall clocks, which the promise allows for. A router whose clock is behind seems late for a second, and is then forgiven. Two such freezes then gave 16 answers in order.

## Stops

`torpor up` killed a node after 20 s without the registry, on the argument that its work was lost anyway. That is untrue if the lease is longer, or if the members are cut off from each other too, since a lease stands still without a quorum.
It now needs a second signal, or the node's own word that nothing is unsaved.
With all members cut off for the first 45 s of a stop, the stop ended 3 s after the cut did, and the actor had lost nothing.

Each of three nodes had a guest with unsaved work. No stop rolled anything back.

| guests | signals | the stop took, s |
|---|---|---|
| stream for ever | one SIGTERM | 5.9 |
| have a hold of 30 minutes | one SIGTERM | 0.9 |
| hang in a request | SIGTERM and SIGINT at once | 10.9 |
| hang in a request | SIGINT to the process group, twice, 1 s apart | 11.4 |
| hang in a request | SIGTERM to `torpor up` and each node, and to `torpor up` again after 25 s | 26.0 |

## KD-52 on a real cluster

The build ignored the machine's load and earlier late pulses, or no node would have been accused. A node was frozen for 4.2 s of its 5 s lease.
Its saved actor answered elsewhere after 2.8 s. Its unsaved one answered after 4.5 s, with its work and no rollback.
The script still said that nobody was accused: the verdict ends the accuser's watch, which cancelled its call, so it logged nothing. The call now outlives the watch, and the script passed in its one run since.

## The changed tests

Thirteen fixes of order, stops, KD-52, CHC-5, a short machine and cuts were taken out one at a time, and a test failed for each. In two, the first try took out only a part of the fix, and the test passed.

| test | verdict |
|---|---|
| `router/stop_test.go`, and the daemon's stop tests | They follow the second signal. That of KB-3 moved to the daemon, and has six cases. |
| `router/fork_test.go`, `pipelined_order_test.go` | Only the marks of known bugs went. |
| `TestRequestsKeepTheirOrderThroughADrain` | One stall of 10 s replaces one for each attempt, of which two outlast the wait. It fails without the fix. |
| `registry/accuse_test.go` | It asks for no rollback where it asked for no accusation, as was decided. |
| `judge.py`, `holders.py`, `checker/order.go` | Order across routers, 4 s of sparing and a stall of 3.5 s are stricter. The 6 s for an unsaved actor follow from KD-52, and a saved one keeps 3.5 s. Cuts last 7 s for 6, so that they outlast that limit. |
| Five scripts' cleanups | They add the second signal after every check. |
| `replica/pings_test.go` | A helper was drawn out. The limit is the same. |
| The fleet's tests, KB-26's among them | **Eased, and made strict again.** Their members, store servers and writer had been given a niceness of -10. With `-nice 0` all processes are equal, as before. |

## A millisecond too early

A whole run then failed `TestRequestsKeepTheirOrderThroughADrain` and `TestRequestsKeepTheirOrderThroughAMove`. The wall clock in a router's first message was cut to milliseconds.
If that message was slow, the node took its request for up to 1 ms earlier than it was, and put it ahead of one that was already queued. That is within the promised bound, but needless.
Our first guess, that a reservation lacked the time, was wrong. The tests' rig now delays that message by 50 ms, with which the first test failed 25 times of 30. All of a message's times are now from one reading, in nanoseconds.
