# REG-4. While the store was out of reach, changes were confirmed that an old disk then undid in silence

## How it showed

A lone node lost its link to its store, died, and came back with a disk from just before. A PUT had got 201, and the actor was gone. A DELETE had got 204,
and the actor was back. A limit and a secret were gone, a revoked token worked again, and the old timeout deleted a sandbox whose pause had got 204.

## Cause

`AwaitRecorded` turned `ErrCatalogStuck` into success after 1.5 s, so that an actor could be deleted while the store refused writes.
E2B's pause, `setTimeout` and `connect`, and the deletion of a timer, never waited for the catalog at all.

## Fix

A change takes effect at once, as before, but only the catalog confirms it. After 10 s of refusals, or at the end of the call's wait, the answer is 504 `unconfirmed`.
The calls that did not wait now do. So do the refusals that a repeat would take for a success: 404 after a deletion, and 409 after a creation (`AwaitOutcome`).

A DELETE must still get 204 with two of four store servers down, where no segment can have its three copies. The node whose client waits then puts an
*interim segment* (`catalog/interim.go`), for which two synced copies are enough. It has a mark of its own, so it never counts for a checkpoint or for the collector.
The node checks the registry against the catalog before and after that put. It need not be the writer, so no change of writer can hold it up.

The reproduction also saw an id run twice. That is REG-10, and the assertion has moved to `TestAnIDThatIsAnsweredDuringAnOutageOfTheStoreOutlivesAnOldDisk`.

## Test

    go test ./test -run 'TestWhatIsConfirmedDuringAnOutageOfTheStoreOutlivesAnOldDisk|TestNeitherAChangeNorItsRepeatIsConfirmedWhileTheStoreIsAway'
    go test ./internal/catalog -run 'TestTwoServersRecordAChangeButNoCheckpoint|TestOneServerConfirmsNoChange|TestTheMarkCatchesUp'
    go test ./internal/registry ./internal/router -run 'TestARepeatConfirmsNothing|TestADeletion'

## Cost

- Availability: while fewer than two store servers answer, or a folder or a bucket is away, every change gets 504. That includes E2B's `connect`,
  and a request that would resume a paused sandbox. With two servers, the first change waits for at least 1.5 s.
- Speed: E2B's pause, `setTimeout` and `connect`, and the deletion of a timer, each wait for one segment. Not measured.
- Format: objects of kind 7, and the key `m/interim`. An older Torpor passes over both.

## Review

A second engineer followed every call of both APIs that changes something, and its repeat. An E2B pause that got 504 is saved by its repeat, which then gets 409.
One change did not wait: the timers that a guest's response cancels or replaces go after its checkpoint, so a rebuild could bring them back after the answer.
That response now waits for one more segment (`TestAnAnswerWaitsUntilTheCatalogLacksTheTimerThatItReplaced`, which failed first). Interim segments opened [NEW-50](NEW-50.md) and [NEW-51](NEW-51.md).

`TestADeletionIsConfirmedOnlyOnceItIsRecorded` took any error but "not found", and so passed on its own timeout. It now wants `unconfirmed`.
`TestADeletionWaitsForTheCatalog` is stricter than before, and the reproduction has kept every assertion, one of them in a test of its own.

A third engineer read the change to `TestADeletionIsConfirmedOnlyOnceItIsRecorded`. It is stricter: one code is accepted where any error but "not found" was, and no other assertion has changed.
