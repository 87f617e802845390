# KD-18. A repeat's error advised a new id for a request that the guest had finished

The error's advice was fixed first, and then what a rewind brings back. The mark that the review asks for is now `in_part`: see [split-requests](../split-requests.md).

## How it showed

A model that tried the suspected bugs on the real programs showed this. A checkpoint held the start of a concurrent request. After a crash the guest finished it, and a client that followed the advice paid twice. It is also KE-22.

## Cause

Such a request and one that was wholly undone had the same entry in the ledger.

## Fix

The entry says which it is. The repeat is told that the outcome is unknown, with `in_part`, and gets no advice to use a new id.
It keeps the code `rolled_back` and its place in `lost`, since it must never look safe, and since clients repeat `interrupted` for minutes. So a client that sends everything in `lost` again can still do the work twice, as the script that showed this does.

## Test

    go test ./internal/router -run TestTheOutcomeOfARequestThatACheckpointHoldsHalfOf

## Cost

None.

## The second part: what a rewind brings back

`lost` went on listing a request that a rewind to a later snapshot had brought back, because it could only grow.

A rewind of an actor that has been rebooted or rewound before now reads the ledger of its snapshot. Its step takes the requests that are held there out of the record and out of the older pages.
It puts back those that the snapshot lacks and an earlier rewind had taken out. The ledger serves snapshots of earlier releases too, which a list in the snapshot's record would not.
A `Session` compares the whole list with the one that it last accepted, so it needed no change.

    go test ./test/backup -run TestLostFollowsRewindsBackAndForth
    go test ./internal/registry -run TestARewindTakesWhatItBringsBack

Such a rewind reads about 70 bytes more for each request of the snapshot.

## Review

A second engineer compared the tests with the scripts that showed this bug. For rewinds the tests are as strict, and the scripts pass.
For a concurrent request they were not: they check only the repeat's error, while two scripts check the guest's work, and both still fail.

- One sends everything in `lost` again, and pays twice. Nothing in `lost` tells that request from one that was wholly undone, and a client with no id for it cannot ask.
- The other sees the request's last step run before the crash, and again after it. The crash undid the first run in the guest, but would not have undone an outbound call.

That part has a test:

    sudo go test ./test/backup -run TestLostListsNoRequestWhoseWorkTheGuestHas

Three fixes were weighed, and none was built:

| design | why not |
|---|---|
| Leave the request out of `lost` | The guest may never finish it, and the loss would be silent. The API promises to list it |
| Cut no checkpoint while one is open | A long poll would stop all saves. The API promises that checkpoints do not wait |
| Mark such ranges in `lost` | It would tell a client that reads the mark, and is the one left to try. It changes the stored record and the API |

We later read the code for that mark, and again built nothing. `Abandon` joins the record's `Open` and the later requests into one range, so the difference is gone once the crash is counted.
The ledger has it, but a `GET` reads no checkpoint. So the record, its older pages and the store's catalog would need a new format, and a rewind would have to move the marks.
