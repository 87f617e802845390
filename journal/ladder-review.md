# A second reading of the rungs, shared files and prefetch

2027-01-05. Status: a record of a review. Its fixes are in use.

Someone who wrote none of it read the code of [the ladder](ladder.md), and then attacked it. A prefetch that ended during a reboot could lose saved writes, and memory
that does not compress could take a node past its bound. Both are mended. No guest got a wrong page or a wrong file.
No changed assertion was weaker without a reason, but two tests had become weaker because `drop=memory` now parks. Those are mended too.

    go test ./internal/router -run PrefetchThatEndsDuringAReboot
    go test ./internal/sandbox/gvisor -run NotHeldTwice
    make suites SUITES_FLAGS='-park -every 300ms -run stress-ng/mmap'

To *lower* a guest is to compress its memory into an *image*, in RAM or on disk. A *hint* is a client's `prefetch` call, and an actor's *head* is its newest complete checkpoint.

## What was wrong

**A prefetch could replace a reboot's guest.** A hint starts a frozen guest in the background. A reboot of a sleeping actor takes the lease with a halted guest.
If the hint's restore ended while the reboot was taking the lease, the node saw the restore's end before it saw a reason to stop it. It then put the frozen guest in place of the halted one.
That guest was then saved as the new head. A hint carries the record that its router read, so after a late hint this head was an old one. In the test, the actor
had saved `a b`, and went on from `a`. Only the reboot's own rollback was counted. Now a restore that ends during an incarnation is thrown away.

**Memory that does not compress was held twice.** A lowering wrote the whole image before it freed a page, and a wake kept all of the image.
The node expects an image of a quarter of the size. One guest with 900 MiB of random bytes took a node of 2 GiB to at least 2,106 MiB.
The test of the bound had missed it, because its guests repeat their bytes. Now a lowering to RAM frees pages at least once for each 32 MiB of image, and a piece that
shrank by less than half leaves RAM when it is loaded. The same guest now peaks at 1,542 MiB, against 1,407 awake. The scheduler now also counts the rest of the image in what a wake will hold.

## What was tried and held

| attack | result |
|---|---|
| 57 jobs of CPython and stress-ng, with `-park -every 300ms` | 994 sleeps; none of 1,048 tests differed, and no actor was lost |
| 39 of those jobs, with a sleep every 100 ms, on a build that put two images in three in RAM | 1,515 sleeps; none of 321 tests differed |
| Random changes to 400 files of the template, checked against a model through every kind of reader. It used writable mappings held through sleeps, hard links, `fallocate`, `sendfile`, `copy_file_range`, renames over and exchanges, forged times, `/proc/self/mem`, locks and forks. Half of the files were watched | 2,411 steps and 69 sleeps, with no difference |
| The random history of rungs, with fresh seeds, restores that stay frozen, and fills that are cancelled at any moment | 6 runs of 25 rounds passed |
| Calls, pauses, moves and reboots on two nodes with stand-in guests, under a stream of old hints to either node, after the first fix | 1,226 steps, with no wrong state and no error |
| The race detector on the pager, the shared mounts and the prefetch tests | nothing |

The reviewer only read the code for these risks, and found nothing:

- **Pages that become absent again.** The sentry caches no mapping of paged memory. `io_uring` would, but it is off: whoever turns it on must mend that first.
- **Stale pieces of an image.** Every page from an image is checked against the digest of what the checkpoint holds.
- **Packs that have been collected.** A kept guest runs only if its root is still the head, and then its packs are live.
- **A node whose clock is behind.** It would have to give a write the very nanosecond of the template's ctime. Inodes have 256 bytes, so they keep nanoseconds.
- **The guest's clock, which is held while it is frozen.** We read the cases of a save while it is held, and of a restore that stays frozen.

## What is left

- A `DELETE` tells only the actor's last node. A guest that a hint started on another node stays there until its RAM is wanted. It can never run.
- An image on disk is also expected to be a quarter of the size. The node weighs it five times a second while it is written, so it may pass its part of the cache for that long. This was not measured.

## The tests that were changed

| test | change | verdict |
|---|---|---|
| `TestReadsACheckpointOfEveryVersion` | It reads only version 3 | It checks less, on purpose: no earlier version was released, and their code is gone. A store from before this change cannot be read |
| `TestAFrameOpensOnlyWhereItWasSealed` | It has no case for `Plain` | As strict. The field is gone with version 1 |
| `FuzzSentry`, `TestFillsSurviveForgetting`, `TestKernelStories`, `TestToken`, the tests in `test/front` | New moves and calls | As strict, or stricter |
| `test/distrust` | It tells the sentry's own root from the template's | As strict. The attempts to climb out go through every descriptor, so they cover the template's too |
| `TestStories` in `test/files` | Every story shares its template | As strict for the default. No story runs with sharing off any more, but all of `internal/sandbox/gvisor` does |
| `TestOnlyARegularThatWaitedForPagesIsFilled` | Its figures are now those of the actor's kind | The same cases have the same answers. None has an actor that is heavier than its kind |
| `torpor verify` | Two new scenarios | The old ones have the same load and the same checks. The new ones' hinters were later raised from 3 to 6, so that a node reaches its planned crash sooner. That is more load and no weaker check, but the commit does not say whether a run had failed |
| `TestNothingIsLeftForTheNextActor` | None, but its `drop=memory` now parks | **It was weaker:** the first actor kept its sandbox and its loop device, and the next one was never restored from packs. It now does both |
| `TestAwkwardGuest`, and the tests of `Torpor-Woke-From` | None, but their `drop=memory` now parks | **No system test asked for a wake from the node's own packs any more.** `TestAGuestWithNoRoomToParkWakesFromTheNodesPacks` does now |
| `test/rebuild_test.go` | The actor that must sleep through a rebuild is paused first | As strict. The old test was wrong, since a running actor may be saved again. It still wants the very same checkpoint and the same notes, and another actor still has its durable answer just before the kill |
