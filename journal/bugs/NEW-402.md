# NEW-402. A guest that answers first and reads slowly loses the rest of the body

## How it showed

The reviewer of the request path found it, with no fault. Guests answered, and then read a body of 5 MB steadily, at 10 to 120 KB a second.
Each got a reset after 0.5 to 1.1 MB, and its client got a whole 200. At 3 MB a second the body arrives. That breaks promise 81.

## Cause

It is what remains of [NEW-311](NEW-311.md). `awaitSent` gives up on a guest if the node could write nothing for 5 s. But the buffers
take more only in large steps, so a slow reader looks like one that has stopped.

## Fix

It is open, and no fix has been tried. The node needs a finer measure of what the guest has read, which only the sandbox's own socket has.
A longer wait would only lower the rate at which this happens, and would delay the answer of every guest that never reads.

## Test

    KNOWN_BUGS=fail go test ./test/requestpath -run TestAGuestThatAnswersFirstAndReadsSlowlyGetsTheWholeBody

The test reads 33 KB a second, and shows the bug. At 100 KB a second, a body of 3 MB arrived whole.

## Cost

None so far.
