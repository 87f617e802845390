# REQ-6. A guest that had stopped listening, and kept growing, held its worker

## How it showed

A guest closed its listener, and took 1 MiB more each second. One held request kept it on the only worker, and a bystander was refused after 30 s.

## Cause

Any guest that had had no request since its wake, and was growing, was taken to be booting.

## Fix

Only an instance that has really booted, and has not yet accepted a connection, counts as booting, and for 20 s at most. Any other guest whose port refuses gives up its worker after 1 s.

## Test

    go test ./test/requestpath -run TestAGuestThatStoppedListeningSharesItsWorker

## Cost

A boot that takes over 20 s on a node whose workers are wanted is interrupted, and goes on in its next turn.

## Review

A second engineer read the fix, and found no hole in it. No new attack was run. The reproduction is unchanged but for its mark.
