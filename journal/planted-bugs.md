# Planted bugs

2027-01-05. Status: in use.

A review planted bugs in the node and the store, and the tests let three through.
Now each step that a promise rests on has a bug of its own in [test/planted](../test/planted/README.md), and a test that catches it.
`make test` checks that every bug still applies, and `make test-planted` that every one is caught.

    make test-planted

## The problem

Before a node lets any output leave, it *confirms* with the registry that it still owns the actor. These three bugs got through:

1. Later chunks of a stream leave after a confirm has failed.
2. The replay of a kept answer skips the confirm.
3. The store in a folder never syncs a pack.

**The first two hid behind other defences.** A node usually learns in several ways at once that it has lost an actor, and the router also
drops the answers of an incarnation that it knows to be over. So the fault scenarios rarely or never reach a moment at which only the
confirm stops an answer. `TestNothingOfAFencedIncarnationGetsOut` makes that moment: it moves the fence in the registry, and tells no node
and no router.

**The third hid behind ext4.** `TestFolderSurvivesPowerCut` really cuts a disk's power. But the store writes a pack out in any case, to drop
it from the page cache, and the sync of the pack's folder then commits all of ext4's journal. So on ext4 the missing sync loses nothing,
though POSIX does not promise that. `TestFolderSyncsAPackAndThenItsName` puts the store on a FUSE file system that notes each write, sync
and rename.

## The form of a bug

| option | verdict |
|---|---|
| A patch for each bug | Not built. It breaks when a file moves, or a line nearby changes |
| A switch in the product for each bug | Not built. It puts a hundred ways to break a promise into the program that users run |
| A tool that mutates every line | Not tried. Most mutants touch no promise, and each costs a run of the tests |
| **A piece of code and what replaces it, found token by token anywhere in the tree** | Chosen. It names no file or package |

To follow renames, a bug's code may also match with other names. At first such a match was allowed anywhere in the tree, if two thirds of
the names stayed. Within the hour, repair's `len(kept) < replica.Copies` was rewritten, and its bug silently moved to another comparison of
the same shape. The check that each bug still applies passed, and only `make test-planted` showed the mistake. So renamed code is now sought
only in the function that the bug names.

## What else got through

We named for each bug the existing test that seemed likeliest to catch it, or wrote one where we saw none. These then passed with the bug:

| bug | why it got through | now caught by |
|---|---|---|
| Confirm ignores the fence | The holder changed too | `TestAnEarlierIncarnationOnTheSameNodeIsNotConfirmed` |
| A commit drops ids that were spent during its upload | The test counted requests, and not ids | `TestAnIDThatWasSpentDuringAnUploadStaysSpent` |
| Repair does not check a copy | The server's own checksum finds the rot that the test made | `TestRepairReplacesACopyThatItsServerTakesForSound` |
| A mailbox takes a request without the one before it | Its test had no such case | `TestALetterNeedsTheOneThatItFollows` |
| A deletion does not wait for the catalog | The catalog was quicker than the answer | `TestADeletionWaitsForTheCatalog` |
| An outbound write skips the confirm | The test hung, which in `make test` hides every later result of its package | the test that hung, which now has a deadline |

Two of our own new tests could not fail, and their bugs showed it. The FUSE watcher saw no write, because the library calls `Writev` and not
`Write`. In the other test, the check of the router's order stopped a late attempt before the fence was ever checked.

## Two that a whole run missed

2027-01-06. A whole `make test-planted` on c275ebe7 caught 170 of 172 bugs. Neither miss was a bug in Torpor.

**`durable-answer-skips-the-catalog` hid behind the gate.** Since [REG-10](bugs/REG-10.md), no answer leaves until the catalog has its id. While the store refuses,
that takes 1.5 s and an interim segment. The test watched for only 0.6 s, so it saw the gate's wait, and not the wait for the commit. It now goes on only once each of its two requests
has its answer, or waits for the commit. That depends on no clock. With the bug it failed 8 runs of 8, and without it passed 20 of 20 under the race detector.

**`failed-cut-drops-its-pages` was caught only by chance,** in 3 runs of 5. Threads race for the write that fails, and `TestAFailedSaveLosesNothing` wrote over
most of the same pages twice more before it looked. It now looks after each failure, and caught the bug in 5 runs of 5. The race remains, so the bug now names
`TestThePagesOfAFailedWriteArePartOfTheNextSave`, which chooses the pages whose write fails.

**Review.** A second reader finds both changed tests at least as strict as before. `TestADurableAnswerWaitsForTheCatalog` keeps every check, and only makes them later.
It passed 10 times of 10 while its process was stopped again and again, for up to 4 s. `TestAFailedSaveLosesNothing` makes its one check after each failure, the last included.

## The rules against lost data

We held the list against the rules by which the audit's bugs of lost data were fixed, and added 14 bugs. A test that we already had caught each, in one run.
The whole list of 186 has not run since.

| rule | new bugs |
|---|---|
| A vacuum drops no last copy, and heeds its errors | `vacuum-drops-a-damaged-copy`, `vacuum-ignores-a-failed-write`, `mount-ignores-a-failed-vacuum` |
| A start and a writer's check bear the loss of one machine | `listing-needs-a-lost-machine` |
| E2B's pause and timeouts, timers, tokens and secrets wait for the catalog | `e2b-change-skips-the-catalog`, `timer-deletion-skips-the-catalog`, `replaced-timer-skips-the-catalog`, `revocation-skips-the-catalog`, `secret-skips-the-catalog` |
| A deletion is confirmed with two of four servers down | `two-servers-confirm-nothing` |
| A store with another history is refused, and not taken for a newer one | `other-history-passes-for-newer` |
| One pause of E2B's is one reboot | `e2b-pause-reboots-twice` |
| A restore that makes progress has not hung | `slow-restore-is-taken-for-hung` |
| An upload replaces a file only when it is whole | `upload-replaces-a-file-with-a-part` |

The three bugs of the vacuum are the first in SeaweedFS. Each changes a line of one of our patches, in the copy of the tree.
Three rules still have no bug. [SBX-1](bugs/SBX-1.md) and [KNO-10](bugs/KNO-10.md) are in gVisor. The third is that a vacuum heeds a failed sync of the volume's old files: no test fails only that sync.

## Limits

- A bug shows that one mistake in a step is caught, and not that all are.
- Nothing is planted in gVisor or etcd, or in SeaweedFS's own lines. Each patch to gVisor [names its own test](../third_party/gvisor/README.md).
- A test that something does *not* happen waits half a second for it. On a very slow machine such a test can miss its bug, but it cannot
  fail wrongly.
