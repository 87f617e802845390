# XSE-2. On Node's and asyncio's servers, a cut handler still overwrites a durable write

It is open.

## How it showed

A model that tested the fix of [REA-2](REA-2.md) found it, in 2 of 2 runs. A timer's call reads `n`, works for 12 s and writes `n + 1`. After an orderly restart, a durable `n += 100` got 200, and `n` ended as 1, with no rollback.

## Cause

These servers close a socket as soon as its connection has ended, and patch 0730 takes that for the end of the handler.

## Why it is not fixed

REA-2's fix was the first attempt. The next is to hide a marked connection's end from the guest until it writes, if the whole request had arrived. That would mend what is left of [HIS-2](HIS-2.md) too. A handler that waits for the hang-up would then last until the bound. It has not been tried.

## Test

    sudo make test-known-bugs

`TestACutHandlerOfNodesHoldsUpTheNextRequest` is expected to fail.
