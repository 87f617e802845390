# KNO-4. Other actors' growth crashed an innocent actor

## How it showed

A node of 2 GiB ran on a machine of 3. Ten small guests each began a build of 250 MiB. A bystander that had held a steady 400 MiB was ended with "the node's machine had no more".

## Cause

The scheduler gave a worker to any awake actor that was in RAM, however far the node was over its bound. When the machine was nearly full, the node then struck the largest guest, and not one that had grown.

## Fix

While the actors hold more than their part, those that have grown are stopped (`internal/policy/schedule/growth.go`). After a second they step aside, and then take turns in RAM.
The largest of them goes on if the others would fit without it. If they would not, no other waiting actor goes on either until the lowerings have ended, since it might grow too.
These guests' memory did not compress and did not fit in the disk cache, so this needs the lowering without an image of [NEW-100](NEW-100.md).

If the machine runs out all the same, what a guest has just grown by counts four times in the choice of who loses a process.

## Test

    go test ./test -run TestOthersGrowthDoesNotKillABystander
    go test ./internal/policy/schedule -run 'TestActorsThatGrowPastTheBound|TestACrowdThatGrowsAtOnceTakesTurns'
    go test ./internal/sandbox/gvisor -run TestAFullMachineSparesAGuestThatKeepsItsSize

## Cost

Only a node that is over its bound pays. An actor that grows there may stand still for many seconds, and in a rush of growth so may every waiting actor, for as long as a save and a lowering take.
A guest's cache of its files counts as growth. Sizes are measured every 200 ms, so each worker can pass the bound by what its guest takes in that time.

## Review

A second engineer ran the test four times on a busy machine. It passed each time, with at most 2,114 MiB of the machine's 3,072 in use.
By reading: if the store hangs during a rush of growth, every waiting actor stands still until the save of a grown one fails.
