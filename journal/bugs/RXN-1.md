# RXN-1. After an undone upgrade, a new actor crashed at a fault

## How it showed

A model that tested the fix of [KE-51](KE-51.md) saved an actor on the new sandbox build, and woke it with the program before. A request got 502, with "the sandbox sent request 7".

## Cause

Patch 0422 always asked with `opTryLoad`, and an older pager kills a sandbox for that.

## Fix

The node says in `Prepare` that its pager knows the request. Otherwise the sentry uses `opLoad`.

## Test

    sudo make test TESTS='-run AnUndoneUpgrade ./test/upgrade'

## Cost

Under an older node, the build still has KE-51.

## Review

A second model read the fix, and found no fault. An older node sends no `TryLoad`, and the sentry then asks as it did before.
The test was seen to fail, with "the sandbox sent request 7". For that we made the older program claim to know the request, since the sentry then acts as it did without the fix.
