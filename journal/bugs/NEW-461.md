# NEW-461. A fork that a client had given up could bring a deleted actor back

## How it showed

The third tester of the core found it. A client sent a fork to a frozen router, ended its series, made the fork through another router, and later deleted it.
The first router thawed, and made the fork again. That breaks promises 89 and 128.

## Cause

The fix of [NEW-287](NEW-287.md) left out forks and snapshots. They ignored `Torpor-Series` and `Torpor-End-Series`, and the Go client sent neither.

## Fix

The router checks their series, or ends it, when they join its queue. The transaction that makes the forks or the snapshot is conditional on the series,
so a freeze after that check changes nothing. The source's own step happens either way, and the call gets `unconfirmed`.
A `Retrying` client now sends its series with these calls, and repeats them.

## Test

    go test ./test/scripts -run TestALateForkDoesNotBringADeletedActorBack
    go test ./internal/router -run TestAForkOrSnapshotOfAnEndedSeriesMakesNothing

## Cost

A fork or a snapshot with a series makes one more read of the registry. If a `Retrying` client had to repeat one, `Created` may be false.
E2B's API has no series, but its forks get new random ids.

## Review

The script, on real processes, and the router's test fail with the fix undone. The system tests of forks and snapshots pass, among them
`TestForksWhileNodesDie`, as do those of late calls in `test/front`. The client's repeat was only read: a fork whose series another call
has ended gets `unconfirmed`, and its repeat goes on in the current series without ending that one. Nothing was found.
