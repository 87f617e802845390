# XCL-2. After Python's `close()`, a `run` returned a part of its output with no error

## How it showed

A model that tested the clients' fixes found it. One thread closed the client while another was in `run`, which returned the first of two lines and no exit code.

## Cause

The fix of [USX-4](USX-4.md) has `close()` detach each open stream, and its reader took that for the end.

## Fix

A read of a stream that `close()` has detached raises `unconfirmed`. A `run` then kills its command, as after any other failure.

## Test

    make test TESTS='-run TestPythonGivesNoPartOfAResult ./test/clients'

It failed without the fix.

## Cost

A program must wait for its commands before it closes their client. Until USX-4 they went on over new connections.
