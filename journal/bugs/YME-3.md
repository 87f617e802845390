# YME-3. Python's `close()` beside flowing output raised the wrong error

## How it showed

A model that tested the fix of [XCL-2](XCL-2.md) found it. In 22 of 70 runs the reader got `JSONDecodeError` or `internal`, and not `unconfirmed`.

## Cause

`close()` emptied the buffer while a read waited. The bytes that then came were the middle of a frame, and were taken for a head.

## Fix

What is read from a response that has been closed meanwhile is dropped.

## Test

    make test TESTS='-run TestPythonTellsAReaderOfFlowingOutput ./test/clients'

It failed without the fix.

## Cost

None.
