# KE-8. A commit that was synced, and then confirmed in a stream, a WebSocket or an outbound call, was lost in a crash

## How it showed

This is also KD-8. Models that read the documents and the journal found it, and another showed it: SQLite committed a row, the guest said so in a stream, and the node was killed. The row was gone.

## Cause

`fsync` returns at once, and only the header and the end of an answer waited for its checkpoint. [The design](../fsync.md) had left the other bytes out, because a cut waits for the request in progress, which may wait for those very bytes.

## Fix

The node takes the guest's bytes, reads the count of syncs, and holds the bytes until a complete checkpoint has that count. `internal/node/synced.go` does so for streams, upgraded connections and all outbound traffic.
Bytes share a save that is under way if it has their syncs, and a later sync does not put them off.

**A part stays open, as KD-8.** No cut splits a serial request, so the bytes that it may wait for are let go: outbound ones at once, or after 250 ms since [KD-8](KD-8.md) was narrowed, and a stream's after 5 s.

| option for a handler that syncs and then calls out | verdict |
|---|---|
| Hold the call, and have the cut wait for the response. | Each waits for the other. |
| Save the files alone. | A crash would pair new files with old memory, which corrupts a database. |
| Cut in the middle of the request. | Built, and undone. A guest that could not survive the rest of that request crashed at every wake: [RVC-2](RVC-2.md). |
| **Let the call go while a serial request is in progress.** | Chosen. A crash before the answer still undoes the commit, and counts a rollback. |

The commit is half of the request, so no design can both keep it and keep no part of an unanswered request, as promise 17 demands.

A sentry that is too old to count syncs is taken to have synced whenever it has run, as it already was for answers.

## Test

    go test ./internal/router -run 'TestASyncThat|TestARequestMayWaitFor|TestAHandlerThatSyncs|TestOnlyACallThatFollowsASync'

All but the last run with a guest that counts its syncs and with one that cannot.

## Cost

Output that follows a sync waits for a save, and for as long as the store is full or away. Other output costs one more read of 16 bytes.
On a sentry that cannot count, every piece of a stream and every outbound write that waits costs a save, until a reboot.

Each job ran three times on one node, with its output in a stream. The machine had 32 cores and a load of 20 to 50, so only the counts of checkpoints are exact.

| job | seconds before | seconds after | checkpoints before | checkpoints after |
|---|---|---|---|---|
| `dpkg -i` of 30 packages, each with 50 files of 20 kB | 6.5 to 9.8 | 5.8 to 7.0 | 1 | 36 to 44 |
| 20 times `git commit`, which by default synced nothing | 1.4 to 2.6 | 2.3 to 2.9 | 0 | 0 |
| 20 times `git commit` with `core.fsync=all` | 1.2 to 2.0 | 1.8 to 2.6 | 1 | 20 |

That guest was small. A cut stops a guest with a large, busy heap for longer, and we have not measured one.

## Review

The cut in the middle of a request kept its answer from being durable: see [RVC-1](RVC-1.md). It also caused [RVC-2](RVC-2.md).
