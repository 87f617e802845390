# Trying to break loading before the worker

2027-01-10. Status: a record.

A model that had not written [the rules against thrash](overload.md) read them, and tried them on real clusters of one node.
No answer was wrong, and nothing hung. It mended three faults: a delivery behind a boot, deliveries after the first, and too little RAM for large actors. One is open: a node that stalls stops no guest.

    go test ./internal/router ./internal/policy/schedule -run 'CanGetNoWorker|OnlyTheRequestThatWoke|Boots|KeepsItsWorkerFrom|LightWakes'
    sudo go test ./test -run IsStoppedThoughItsNodeStalls

The scripts for the rest were not kept. The load was 80 to 190, on 32 cores, so no change was timed.

## What broke

| play | result | now |
|---|---|---|
| The only worker boots a guest for 4 s, and a request has `Torpor-Wait: 500ms` | 200 after 4.2 s | 503 after 502 ms: [SCH-1](bugs/SCH-1.md) |
| Five actors of 150 MiB wake after twelve light wakes of their template | 517 MiB, of 375 | 346: [SCH-3](bugs/SCH-3.md) |
| Two requests wait for a guest that loads (fake guests) | both were delivered without a worker | only the first is |
| The watch is late for a guest of an old build (fake guests) | it got requests, though its stop is a freeze | it is stopped before any |
| The node is stopped in the middle of a loading | the guest computes on | open: [SCH-2](bugs/SCH-2.md) |

The late watch could also have failed `TestAnActiveActorGoesBeforeAStormWhichIsAllServed` by chance, since its fake guests count as old builds.

**The first request is still delivered without a worker.** A guest faults because of its request, so the 100 ms would be of little use without that.
To deliver only on a worker would close SCH-2 for requests, and hide just the restore and the prefetch. We could not measure it on this machine. So we kept the delivery wherever a time slice will bring a worker.

## What held

- For 220 s, two actors woke from the store beside a guest that never blocks. Within 420 ms of each request came a pause, a reboot, a delete, a change of limits, a hint, a resume, a second request or the client's end.
  The watch stopped 535 guests. Every count in the guests' files was right.
- A guest that starts four spinning processes computed for 0 to 45 ms beside the worker's guest, summed over its processes, in ten wakes. That was on six cores.
- `waiting-drain` passed after the mends of the stage.

## What costs more than before

After 15 requests of 0.6 s, a short one waited 907 ms behind a long one, where a slice is otherwise 100 ms. The next waited 55. The documents say so, and we left it.

## The changed tests

| test | verdict |
|---|---|
| `checker/waiting.go`, and W1 in `judge.py` | As strict as the new promise, with one gap: they excuse 100 ms of any wake from disk or the store, whether or not it still loaded. They excuse no later request, which the node now matches. W1's planted fault lasts 1 s, so it still counts. |
| promise 35 | It has the contract's words, and now names SCH-2. `judge.py`'s harsh run stalls a node for 2 s, so it can meet that bug. No scenario of the suite both stalls a node and counts workers. |
| `TestAnActiveActorGoesBeforeAStormWhichIsAllServed` | As strict. It fails if active actors are not put first. |
| the test of yielding | As strict. Every old step is still there, and it adds spare processors and a lone guest. |

## Only read, or not tried

We only read the rules for fills, parking and the idle class, and moves between nodes. We ran no real guest of an old build, no crash during a loading, and no tenant with a quota.
A boot that comes after a wake has begun to load can still get the worker first. That wake then waits for the boot, as one did that had used up its slice.
