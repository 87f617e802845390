# NEW-601. A durable repeat got the whole answer of a request whose work a crash had undone

It is what [REQ-1](REQ-1.md) left.

## How it showed

A tester of the core had a guest send its header, work, and end its body just as checkpoint N let it go on. The node was killed after N was complete, and before N+1.
A durable repeat got 200 and the whole body, but the guest did not have the work. That happened in 6 trials of 6.

## Cause

A guest goes on once its memory has been fixed, and the cut fixes the ledger a little later. So checkpoint N could hold an answer whose end its memory lacked.
The answer named N+1, and its replay waited for that. But after the crash, any checkpoint of the new incarnation ended the wait.

## Fix

A cut and the keeping of an answer exclude each other (`incarnation.cutMu`). An answer that ends during a cut goes with the next checkpoint, which holds its work too.
After such a crash the repeat gets `already_ran`, as it does if the work ends well after the cut.

## Test

    go test ./internal/router -run TestAnAnswerThatEndsDuringACutIsNotInThatCheckpoint

It fails on the code before the fix. The tester's case now gives `already_ran` in 4 trials of 4.

## Cost

If an answer of up to 64 KiB ends during a cut, its client gets the end only after that cut. The time was not measured.

## Review

The fix had one fault, [NEW-680](NEW-680.md). The rest was read, and no deadlock was found: a cut waits for no exchange, and the end of the incarnation ends the cut.
Ids are added only by the goroutine that cuts. A cut that is dropped or fails goes into the next one. `awaitDurable` keeps only an answer that was kept before.
The tests of `internal/router` pass. The new one passed 10 times of 10 while its process was stopped again and again, for up to 4 s.
With the fix of NEW-680, the tester's case gave `already_ran` in 2 trials of 2.
