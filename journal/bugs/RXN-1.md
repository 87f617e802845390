# RXN-1. After an undone upgrade, a new actor crashed at a fault

## How it showed

A model that tested the fix of [KE-51](KE-51.md) saved an actor on the new sandbox build, and woke it with the program before. A request got 502, with "the sandbox sent request 7".

## Cause

Patch 0422 always asked with `opTryLoad`, and an older pager kills a sandbox for that.

## Fix

The node says in `Prepare` that its pager knows the request. Otherwise the sentry uses `opLoad`.

## Test

The project has none yet. A script woke such an actor under the old program several times, and failed only without the fix.

## Cost

Under an older node, the build still has KE-51.
