# NEW-157. A leak outran a sentry that got no processor, and crashed the whole guest

## How it showed

The audit's inventory found it, and called it G2. A child touched one page in each 2 MiB of a large mapping, and then the rest, while its sentry was stopped.
The guest passed its ceiling and was rolled back, where it should have lost that child. A busy machine had had the same effect.

## Cause

The sentry maps 2 MiB at each fault, and hears nothing of the other pages. Only its own timer noticed them.

## Fix

With patch 0201, each host thread that runs the guest has a timer of the host's, which sends it back to the sentry after 10 ms of processor time.
The task measures the guest there before it goes on. So a guest cannot run on without its sentry, and each thread adds at most about 15 MiB unseen.
That is a bound for each thread, and not for the guest: [NEW-260](NEW-260.md) is what remains.

## Test

    go test ./internal/sandbox/gvisor -run 'TestALeak.*StarvedSentry'

## Cost

A thread that only computes makes 100 trips to the sentry each second, and each new host thread makes two more system calls.
A fixed loop took a median of 1.66 s of processor time without the patch and 1.59 s with it, in 12 runs of each at a load of over 200. So the cost is below that noise.
We have not measured it on a quiet machine.

## Review

Two processes of four threads each hashed, copied, computed and made system calls for 40 s, through five pauses. Every result was right, and neither saw a signal.
The tests of a starved sentry passed three runs.
