# PBR-8. In TypeScript, an abort no longer ended the reading of logs after a collection of garbage

## How it showed

A model that tried other projects' bug reports on Torpor found it.

## Cause

Node ties a caller's signal to that of a `Request` only weakly, and nothing held the `Request`.

## Fix

It is held for as long as its answer's body.

## Test

    make test TESTS='-run TestTypeScriptAborts ./test/clients'

## Cost

None.
