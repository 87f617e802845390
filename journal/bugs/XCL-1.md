# XCL-1. Python's client lost a cancellation that came just as it had connected

## How it showed

A model that tested the clients' fixes found it. Of 150 calls of `run` that were cancelled at random instants, 2 went on and returned their results.

## Cause

anyio 3 ends its attempts to connect with a cancellation of its own, and swallows the caller's if that comes in the same four turns of the loop. Any call that needed a new connection could meet this.

## Fix

Before a request is sent, the client checks whether its caller has been cancelled since the attempt began. Then 720 of 720 such calls ended, and no command ran on.

## Test

    make test TESTS='-run TestPythonLosesNoCancellation ./test/clients'

It failed without the fix.

## Cost

None.
