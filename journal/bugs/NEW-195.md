# NEW-195. A stop that waiting could not help never ended

The fixes of [NEW-130](NEW-130.md), [NEW-133](NEW-133.md) and [KNO-9](KNO-9.md) caused it, and their review found it.

## How it showed

A real `torpor up --netns`, of one node or two, had an awake actor with unsaved work. It got a fault, and then SIGTERM. A stop that hung was ended after 75 s.

| left in place | before those fixes | with them | now |
|---|---|---|---|
| a frozen node, or all servers frozen | not run | 1 s | as with them |
| all store servers, or all members, killed | 4 s for the store | 2 to 4 s | as with them |
| the folders of two or four store servers, or of all members, removed | not run | 2 to 4 s | as with them |
| a long outbound call | 6 s | 6 s | as with them |
| the node's link down | 157 s, rolled back | hung | 7 s, saved |
| the node, or every member, behind nftables | not run | not run | 8 to 19 s, saved |
| the node cut off in a way that `torpor up` cannot undo | not run | not run | 28 s, rolled back |
| the folders of two members removed | 156 s | hung | 22 s, rolled back |
| a request that hangs, whose client waits | 6 s | hung | 36 s, saved |
| a sandbox that refuses every save | 120 s, rolled back | hung | 31 s, rolled back |

## Cause

A stop waited for every actor that its node held, whatever kept it.

## Fix

- While a node has not ended, `torpor up` clears its way every 5 s (`stopNodes` in `internal/admin/localcluster/stop.go`). It thaws and restarts servers, and mends links.
  A lease that has lapsed does not doom an actor: unless another node has taken it over, it is committed once the link is back.
- It kills a node that four looks in a row find to be cut off from most members, or whose registry has lost its quorum for good.
- A request that has not begun its response gets 35 s when no other node serves. While others do, and its client waits, it gets 10 minutes.
- An actor whose sandbox refuses its saves, or whose checkpoint is damaged, is rolled back after 30 s, and the node ends with an error (`GiveUpUnsaveable` in `internal/node/stop.go`).
  Its guest is frozen, so nothing would change. We tried rebooting it instead. That keeps its newest files, but destroys memory that was confirmed as saved, so only a client may choose it.
- Only acknowledged work keeps a node waiting without limit. An actor that has none gets the two minutes that it had before.

A second signal does not hurry a stop. One key press can deliver two, and that must not lose work.

## Test

    go test ./cmd/torpor -run TestAStopReconnectsNodesThatWereLeftCutOff
    go test ./internal/admin/localcluster -run 'TestAStopKillsANodeOnly|TestANodeThatCannotBeReconnected'
    go test ./internal/router -run 'TestAStopEndsThoughAClientWaits|TestAStopGivesUpOnlyAnActor'

## Cost

[NEW-132](NEW-132.md) is wider: it also concerns a client that still waits. A stop loses the unsaved work of an unsaveable actor that nobody reboots, as it did before NEW-133.
A stop still waits without limit for a full or absent store, and a node that `torpor up` does not run waits so for its registry too.

## Review

It was read, and not run again. A node is killed only after four hopeless looks in a row, and the links are mended before each. No fault was found.
