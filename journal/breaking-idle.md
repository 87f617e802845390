# Trying to break lulls and kept connections

2027-01-10. Status: done. Two bugs and a benchmark are mended, and one bug is open.

A model that had written none of it tested [lulls](idle-sandboxes.md), [kept connections](kept-connections.md) and [the collector's rests](small-cycles.md).
No call ran twice, and no crash hid a changed file, output or long computing. A kept connection could expire during a slow delivery, and a wall clock that was set back could hide work from a lull.
It is still open that a sandbox's clock counts a pause that found it asleep.

    make test TESTS=./test/idle
    go test ./internal/router -run TestAKeptConnectionIsNotUsedAfterAStall

## What held

Scripts that are not kept drove E2B's SDK, on a machine with a load of about 100. Each row is one run.

| what we tried | result |
|---|---|
| 540 rounds of a command and four calls on files, among pauses, drops, forks and gaps of about a second. One of the two sandboxes had been made under fb5f72e0, and so had that guest agent. | No call failed, and each command ran once. |
| A kill of the node after 100 s of a lull, with nothing else. One sandbox was from fb5f72e0. | No rollback. The clock was right to within 7 ms. |
| The same, 5 s after the guest had written a file, stored to a mapped file, computed for 1 s, or printed. | Each counted a rollback, and the next call got `data_loss`. |
| The same, with a silent handle open. | It counted a rollback too. |
| A line that was printed after 100 s of batches. | It came 583 ms late. |
| Lulls of 630 s on three nodes, with and without a handle. | Neither was saved between 30 and 590 s, and each had been saved once by 630 s. |
| A kill of their node after that. | The handle ended with `data_loss`. The other had no rollback. Both were awake again 36 s later. |
| A move in a lull, with a handle open. | The handle went on, and the clock was right to within 20 ms. |

## What broke

- **A kept connection could expire between the look and the write.** That is [NEW-1311](bugs/NEW-1311.md), and is mended.
- **The time of the last traffic came from the wall clock.** A lull keeps the later of two times. So after the clock was set back, new work did not count as later, and a sandbox with a handle open could stay unsaved for ten minutes. Its loss would still have been counted.
  We found that by reading, and set no clock. The time is now monotonic.
- **`torpor bench idle` measured the empty cluster while it started its spare sandboxes.** It now waits 15 s first. It then found 0.04 of a core for the empty node, and 0.0042 for each of 20 pollers, on crowded cores.
- **NEW-1310 is open: the clock counts a pause that found the sandbox asleep.** The choice to count is made at the cut, and the SDK's pause of a sleeper makes no cut. By reading, a sleeper has always had that. `Head.Awake` adds the seconds after a crash.
  To wake the sandbox for its pause would cost a wake and a save. To clear the flag would lose the time up to the pause, and cannot reach the flag in the sentry. The mend is a sentry that can be told to count up to a given time.

## A cost to know of

A client that waits for a quiet loop of short sleeps waits much longer after the first minute: by arithmetic, 1,200 sleeps of 100 ms take 11 minutes, and not 2. An open handle cannot turn batches off, since an idle agent's terminal is one. `--exact-timers` does.

## Only read

- The order of concurrent requests. A reused connection counts as queued at once, which is right, since the server has accepted it.
- The guest agent has no handler that waits after a whole answer, so no call waits behind another on one connection.
- The collector's rest ends after 4 s whatever comes, and the heap's limit. We did not fill a store.

## Changed tests and promises

| what | verdict |
|---|---|
| The planted bugs in `awaitDurable` and `awaitComplete` | As strict. They follow new signatures, and skip the same waits. |
| `gc_test.go`, `arrivals_test.go`, and `background_test.go` of `router` and `schedule` | They only gained tests. No checker was changed for this work. |
| Promises 12, 601 and 638 | Each is weakened just as far as the documents say. The row of 638 now names the guest agent too. |
| `TestKeepalivesAreNoTraffic` | We changed it. It could accept a connection that `Dial` had given up, or meet a repeated handshake. It now waits for 100 ms of keepalives with no traffic, and fails if keepalives count. Nobody else has read that change. |
