# NEW-170. Before Linux 6.10, a sentry that was taken over could make a thread of the node wait for good

## How it showed

It was found by reading. The audit's inventory called it S5.

## Cause

The node and the sentry share the flags of a userfaultfd. Those kernels cannot be asked for one read that does not block, so a sentry that cleared `O_NONBLOCK` made the node's read wait, even after the sentry's death.

## Fix

On such a kernel, a read that has lasted for 100 ms has the flag set again, and its thread is sent a signal. The read then starts again, and returns. That is repeated, so a sentry can delay it only while it lives.

## Test

    go test ./internal/sandbox/pager/userfault -run TestAReadThatTheSentryHasMadeBlockingEnds

It hung before the fix. It calls the older kernels' path directly, since we have run no such kernel.

## Cost

On those kernels each read of a fault sets a timer. That was not measured.

## Review

A second engineer found no way round the fix by reading. The test fails without the fix, and passed 40 times under the race detector, on one processor and on 32.
