# USX-13. In TypeScript, a `wait()` beside a reader of `output()` garbled the stream

## How it showed

A model that tested a new user's work found it.

## Cause

Both read the stream at once, and each added its bytes to the buffer as it had been before.

## Fix

A process has one read under way, which all who wait share. A loop over `output()` gets all of the output, and `wait()` what that has not yielded. Python does the same, in place of its `RuntimeError`.

## Test

    make test TESTS='-run TestEveryClientKeepsThePromises//no_wait_loses ./test/clients'

## Cost

A `wait()` beside a slow reader holds the unread output in RAM.
