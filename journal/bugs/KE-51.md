# KE-51. One held load could stop all of a guest's threads

## How it showed

A model that audited the changes to the tests saw that `TestFaultsAreServedConcurrently` lets a held fault go, since the old form had hung.
That form holds the twentieth load, and wants another meanwhile. On two of the host's processors it stalled in 16 of 200 runs.

## Cause

There were two, and only the second was the product's.

**The test could hold a page that every running thread needed.** We printed the pages in 3 stalls of 120 runs. Each time, two faults waited for the very same page.
The guest is a Go program with two processors, and Go runs no other goroutine on a processor whose thread is in a fault. Linux would stall in the same way.

**Threads that waited for one page could take all of the pager's sockets.** The sentry has four, and a fault kept one while it waited for another's load.
That hit the faults that go through the sentry, which are those of system calls and of processes that the pager does not watch.

## Fix

With patch 0422, the sentry asks with `opTryLoad`. The pager gives such a request up once it has waited 50 ms for another's load.
The task then watches the shared bitmap with no socket, and asks again when its pages have come, or after a second. Older builds go on using `opLoad`.

Four slow loads of different pages still take all four sockets.

## Test

    go test ./internal/sandbox/gvisor -run TestAGivenFaultIsOvertaken

It replaces the old form. It holds a page that it knows by its bytes, and for which eight threads wait. Other threads must then read a whole heap, where the old form wanted one load.
Its case `unwatched` hangs without the fix.

## Cost

A fault that has waited over 50 ms for another's load ends up to 5 ms later, and the rest of its wait is not in the pager's time for faults.

## Review

The fix broke an undone upgrade, which is [RXN-1](RXN-1.md). We only read the new test. It asks for more than the old one, but has no limit of 10 s.
