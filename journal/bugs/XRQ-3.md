# XRQ-3. A timer was set twice if its header was written in parts

## How it showed

A model that tested the second fix of [HIS-2](HIS-2.md) found it. A concurrent request was open at a checkpoint, and its guest later wrote the status line apart from the headers. The timer was called twice, with no fault.

## Cause

The guest's kernel dated that header by its last byte, and the node by its first. So the kernel's copy seemed to be a later answer than the one that the node had read.

## Fix

Patch 0720 dates it by its first byte too.

## Test

    sudo make test TESTS='-run TestAHeaderInTwoPartsSetsItsTimerOnce ./test/durable'

It failed without the fix.

## Cost

None.
