# NEW-157. A leak can outrun a sentry that gets no processor, and crash the whole guest

This bug is open.

## How it showed

The audit's inventory called it G2. A child touches one page in each 2 MiB of a large mapping, and then the rest, while its sentry is stopped.
The guest passes its ceiling and is rolled back, where it should have lost that child. A busy machine has had the same effect.

## Cause

The sentry maps 2 MiB at each fault, and hears nothing of the other pages. Only its timer notices them.

## Fix

None has been tried. [The journal](../out-of-memory.md) names two hard bounds, and both would slow every guest with a sparse heap.

## Test

    KNOWN_BUGS=fail go test ./internal/sandbox/gvisor -run TestALeakDoesNotOutrunAStarvedSentry

## Cost

None.
