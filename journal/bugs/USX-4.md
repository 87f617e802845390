# USX-4. A detached job stood still once somebody had looked at its output and left

## How it showed

A model that tested a new user's work found it, with `actor output --follow | grep -m1`, and with a `break` in Python.

## Cause

Neither released its stream, and a full stream holds its process up for 7 minutes.

## Fix

`output` releases its stream at SIGPIPE and SIGHUP, and Python's `close` releases those that are open.

This mends only the readers that leave in order. One that is killed, or that never detaches in TypeScript, still holds its job up.

## Test

    make test TESTS='-run TestAReaderThatLeaves ./test/clients'

What is left is marked in `TestADetachedJobOutlivesAReaderThatIsKilled`.

## Cost

None.
