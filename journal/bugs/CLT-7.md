# CLT-7. Python's `wait()` dropped its output when it was cancelled

## How it showed

A model that tested the clients found it. `asyncio.wait_for(process.wait(), 1)` in a loop gave only the last second's output.

## Cause

The output was gathered in a local variable.

## Fix

The process keeps what has been read until it is yielded or returned. The stream likewise keeps its last error across a cancellation.

## Test

    make test TESTS='-run TestEveryClientKeepsThePromises//no_wait_loses ./test/clients'

## Cost

None.
