# LIF-3. Two snapshots of one name both succeeded, and the later caller got the earlier one

## How it showed

Two calls through two routers both got 201. A sandbox from the snapshot lacked writes that were acknowledged before the second call.

## Cause

A router answered 201 if the name was free when it first looked. E2B's API also took any snapshot for its own after an `unconfirmed` try.

## Fix

Each call has a random number, which the snapshot keeps in its origin. A call gets 201 only if it finds its own number there.

## Test

    go test ./test/lifecycle -run TestASnapshotThatIsAnswered201HoldsWhatCameBeforeTheCall

## Cost

A snapshot's record, and the request between nodes, have a new field.

## Review

A second engineer read the fix, and found no hole. Its test passes, and its assertions are unchanged.
