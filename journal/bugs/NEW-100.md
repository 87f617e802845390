# NEW-100. Actors that took turns in RAM took their node past its bound

## How it showed

After the fix of [RUN-1](RUN-1.md), `TestNodeKeepsItsBounds` saw 513 to 517 MiB of 512 in about one run of four, on a busy machine.
A longer first turn only made that rarer. With turns cut short and requests of 4 s, six actors of 120 MiB held over 600 MiB between them, where their part was 172.
The node then peaked at 934 MiB. With the fix, the same run peaked at 448.
The audit's inventory had the second cause below as "A lowered waiting actor comes back after 2 s".

## Cause

- **An actor that stepped aside was only compressed if the disk's part for images was full.** Random bytes do not compress, so that freed nothing.
  The scheduler still counted the actor as having made way, and never lowered it further.
- **A return had two time limits, after which it needed no room:** 2 s if nobody could step aside just then, and 20 s otherwise. A slow wake, save or lowering reached them.
- **The node learned too small a size.** An actor that had stepped aside could finish its request without touching its memory again, so its next wake was expected to take 25 MiB and not 120.
- **An actor lost its claim to the RAM that it would grow to,** if it stalled for 10 s, and for a moment after each return, in which it counted as quiet. Another was then woken beside it.

## Fix

A return has no time limit. It gets a worker when it fits, or when all other actors are parked, so that nothing is left to free.
Sleeping actors that wait for a wake lose their lowered instances to it, since a first form of this fix deadlocked on those.
A quiet actor that finds no room in 2 s joins the line for a turn. Its holds do not end while it waits (`Turn.Withheld`).

An actor that steps aside is always parked, even if it was compressed before. If the disk has no room, it is **unloaded:** its saved pages are freed without an image, and come back from its cuts.
The pager already did that for the pages of a damaged image. A lowering that fails is tried again after 30 s, since others may now be waiting for it.

An actor's size is the most that it held before it was set aside. One that was preempted does not count as quiet, and one that works on a request keeps its claim until the response begins.

## Test

    go test ./internal/policy/schedule -run 'TestAReturnNeverPassesTheBound|TestAnActorStepsAsideWithoutRoomOnTheDisk|TestNoWaiterKeepsAReturnOutForGood|TestEveryActorGetsItsTurnInRAM'
    go test ./internal/node -run 'TestAnActorThatSteppedAsideIsNotTakenForASmallOne|TestAnActorThatStallsInARequestKeepsItsClaim'
    go test ./internal/policy/lifecycle -run 'TestAGuestThatComesBackToItsWorkIsNotQuiet|TestAHoldDoesNotEndWhileItsGuestWaitsForRAM'
    go test ./internal/sandbox/pager -run TestUnloadingAgainstAFullCopy

The model of liveness now also checks, at each step, that only an actor which runs alone passes the bound.
The end of `TestQuietActorsAreLoweredLastAndNeverClosed` demanded a return without room. It now demands that room is made, and that the actor then runs.

## Cost

On a node that is out of RAM, a lowered actor can wait longer than before. If the actors in RAM cannot be saved, it waits until they can.
An unloaded actor comes back as slowly as one that wakes from packs, and needs the store if they are not in the disk cache.
In the model the slowest wake takes 38 s, and the slowest return 99 s.
The script of RUN-1 took 169 s, where the old code took 151 s beside it on a busy machine.

## Review

A second engineer attacked the returns without a time limit, and mended four bugs that they had caused or made worse:
[NEW-205](NEW-205.md), [NEW-206](NEW-206.md), [NEW-207](NEW-207.md) and [NEW-208](NEW-208.md). `TestNodeKeepsItsBounds` peaked at 401 to 424 MiB of 512 in four runs.

Unloading held. Two real guests of 280 MiB took turns on a node with no room for images, and each rewrote 100 to 180 MiB in a turn, while garbage was collected.
They were unloaded 14 times, twice in the middle of a request, and every byte was intact. This test keeps the sandbox's part of that:

    go test ./internal/sandbox/gvisor -run TestMemorySurvivesUnloading

The script of RUN-1 took 163 s at a load of 100. It sleeps for 90 s of those. Each wake on the full node took about 1.2 s, of which half a second is the wait before others make way.
At a load of 330 on 32 cores such a wake took about 3.4 s, which would bring the script near its limit of 300 s. That run took 218 s, at loads of 160 to 350.

These waits remain. We found them by reading, and have not run them.

- A guest whose save has failed cannot be saved again until its response begins, and does not step aside meanwhile. If that response depends on a parked actor that needs its RAM, both wait until the call between them times out.
- A guest that computes in a request keeps its claim to the size that it is expected to reach, even if that is only a guess. So two small actors can take turns although both would fit.
