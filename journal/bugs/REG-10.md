# REG-10. After a node lost its disk, ids that had been delivered and answered were delivered again

## How it showed

A lone node answered 25 requests, was killed, and came back with an empty folder. Repeats of the last few ids ran again.
An id that was answered during an outage of the store did the same after an old disk, with the same seq and epoch.

## Cause

A delivery waited only for the registry. The catalog followed up to 0.1 s later, or much later while the store refused.

## Fix

The gate holds an incarnation's answers and outbound traffic until the catalog has its latest activation, delivery or hold (`node/recorded.go`).
The guest does not wait, since what it does in silence is lost with the id. `interrupted` says that an id is spent, so it waits too, at the node and at the router.

An interim segment ([REG-4](REG-4.md)) is enough, so requests are answered with two store servers. While the catalog can be written nowhere, a request that
was delivered gets 504 `unconfirmed`, and new ones are held and refused with the cause.

Five tests of the router stall the catalog and expect answers, among them the former `TestAWakeDoesNotWaitForTheCatalog`.
Their store now takes interim segments, and their assertions are as they were.
`TestRetireAStoreServer` wanted an answer with one store server, to show that it had everything. It now reads three copies of everything with `torpor store check`.

## Test

    go test ./test -run 'TestAnAnsweredIDIsNotDeliveredAgainAfterARebuild|TestAnIDThatIsAnsweredDuringAnOutageOfTheStoreOutlivesAnOldDisk'
    go test ./internal/router -run 'TestNoAnswerLeavesBeforeTheCatalogHasItsID|TestAWakeIsNotShownBeforeTheCatalogHasIt'

## Cost

- Speed: each answer waits for a segment, which concurrent requests share. We sent 300 requests in turn to a running actor, once before and once after,
  on 32 cores at a load of 70 to 117. The median rose from 9.7 to 15.7 ms on a lone node, and from 17.7 to 26.9 ms with three nodes. A quiet machine and a bucket were not measured.
- A busy cluster puts a segment for each batch of answers, and no longer ten a second at most. So it also puts snapshots more often.
- Availability: with fewer than two store servers, or a folder or a bucket that is away, no request is answered. If the catalog's writer dies, every answer waits for the next one.

## Review

A second engineer followed answers, replays, errors, outbound traffic, timers' calls and each `GET`. An actor's log did not wait: the output of a crash or a checkpoint was shown
while the catalog lacked the request that it told of. It now waits (`TestNoOutputIsShownBeforeTheCatalogHasItsRecord`, which failed first).
An actor's status still shows its epoch and its `lost` at once. Those name no id, and a rebuild uses none of those numbers again.

With two of four servers frozen, the first request took 3 s, and each later one 0.8 s. With all four frozen, a delivered request got 504 after 13 s, and the next was refused with the cause.
A durable one got 504 after a minute, which blamed the registry. It now names the store (`TestADurableRequestIsToldThatItIsTheStoreThatRefuses`).

The modes `full` and `lone` of the check of recovery pass, with the rules H2 and H3 unchanged. The five tests of the router have kept their assertions, and two new ones show the new rule.
`TestRetireAStoreServer` cannot have an answer from one server under that rule. Its check now reads all three copies of each pack, where the answer read one, so it is as strict.

## A test that this fix broke

The case "its unsaved pages rot" of `TestADoomedIncarnationEnds` kept its actor unsaved by failing every put, and then wanted an answer. No answer is now given while the catalog cannot be written.
The case now fails the puts and reads of packs only. Its assertions are as they were.

A second engineer read that change, and found it as strict. The refused pause still shows that the pages are unsaved, and the case still wants exactly the rollback and the earlier note.
