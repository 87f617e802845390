# PBR-5. In Python, a `run` that was cancelled before its first answer left its command running

## How it showed

A model that tried other projects' bug reports on Torpor found it.

## Cause

See [CLT-8](CLT-8.md), which is the same bug.

## Fix

See [CLT-8](CLT-8.md). A second cancellation no longer stops the kill either.

## Test

    make test TESTS='-run TestEveryClientKeepsThePromises//a_cancelled_start ./test/clients'

## Cost

As for CLT-8.
