# DR-3. A delivered request of 3 s takes 50 s, while new wakes go ahead of it

It is also KD-24 and KE-2. It is blamed for the chance failures of `crash-in-move` and `ladder` (KE-57, KE-59).

## How it showed

[The scenarios](../starved-scenarios.md#what-still-fails-a-delivered-request-waits-for-ram) had requests that hung for 55 s. A model that reviewed the design named the cause, and another showed it.
Eight actors each got a request that touches 280 MiB and computes for 2 s, on a node with room for one. Two clients kept waking others.
The slowest delivered request took 51 s. That breaks promises 53 and 59.

## Cause

A wake is admitted by what its actor needed last time, which here was 25 MiB. Guests that then outgrew the node took turns in RAM, in the middle of their requests.
Wakes got every other turn, and each turn let in as many as seemed to fit, by the same wrong size.

## Fix

Actors that are lowered for growing in a request are a backlog (`schedule/backlog.go`). While there is one, no further actor is let into RAM, so new requests stay undelivered.
Wakes get one turn every 30 s, and whenever a request outlasts its turn. Those of the backlog come back together only if each could grow to four times its size.

**The bound:** a request that fits in one turn waits for the actors that were let in with it, for their lowerings, and for one turn of wakes in each 30 s.
It is not a number of seconds. A burst of actors that have always been small is still admitted at once, and its work then takes as long as the processors need.

| option | verdict |
|---|---|
| Keep an actor's last size in its record | Not built. The node knew these actors' last sizes, and those were small. |
| Admit a partly loaded guest by its whole memory | Not built. It does nothing for memory that a request allocates, and large heaps with small working sets would run one at a time. |
| Give wakes a turn whenever any actor's turn runs out | Tried. In `crash-in-move`, guests that had answered kept their RAM under holds, and so let wakes past the backlog. |
| Bring the backlog back by the sizes at which it was stopped | Tried. A trace showed two coming back at 55 and 65 MiB, and one being lowered again. |

## Test

    go test ./internal/policy/schedule -run 'TestADeliveredRequestWaits|TestABacklogOfLong|TestOnlyARequestThatLacksRAM'

The first holds the scheduler to the bound, over 50 seeds. The second fails if wakes never get their turn.

These are all the runs. Each scenario had four cores, which other work shared, so the figures do not rank the two forms of the fix.

| run | machine's load | slowest call that was not refused | result |
|---|---|---|---|
| The eight requests, without the fix | about 50 | 51 s | the bug |
| The eight requests, with the two options that were tried | 46 | 23 s | passed |
| The eight requests | 132 | 24 s | passed |
| `crash-in-move`, with the two options that were tried | 77 | 26 s | passed |
| `crash-in-move` | 61 | 30 s | passed |
| `crash-in-move` | 128 | 30 s | passed |
| `crash-in-move`, without the fix | 106 | 31 s | passed |
| `ladder` | 134 | 34 s | passed |
| `crash-in-move`, starved | 145 | 55 s, the limit | passed, with hangs beside the neighbour |
| `ladder`, starved | 109 | 55 s, the limit | passed, with hangs beside the neighbour |

So [NEW-690](NEW-690.md) stays open. The one run of `crash-in-move` without the fix did as well, so these runs do not show that it now fails less often.

## Cost

While a node has a backlog, a wake there can wait for 30 s and a turn, even if it is small or another tenant's. With the default wait, it goes to another node or is refused.
In the run of eight requests, the node served 8 calls before the last of the eight had ended, and had served 12 in the longer run without the fix.

`torpor bench thrash --scale 0.05 --nodes 1 --duration 24s` answered 3.5 requests a second at twice the capacity, with the fix and without. Its peaks were 4.5 and 3.5.
That is one run each, at a load of over 100. `packed` refused to start for lack of disk, and the crowd of `workspace` was not run.
