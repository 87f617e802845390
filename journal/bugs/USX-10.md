# USX-10. `exec --wait-output` ended with 0 when a signal had killed its jobs

## How it showed

A model that tested a new user's work found it.

## Cause

The status was that of the first process, which had ended before.

## Fix

If a signal was passed on, and the status would be 0, it is 128 and that signal's number.

## Test

    make test TESTS='-run TestExecTellsHowItsCommand ./test/clients'

## Cost

That also holds if the first process handled the signal and ended with 0, since the client cannot tell.
