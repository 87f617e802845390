# NEW-800. The file that Node loads first spoilt reports of coverage, and a script's own option turned it off

## How it showed

We ran Node in `base` in about forty ways. `node --test --experimental-test-coverage` gave 51% for a project that was wholly covered, since it counted `/proc/torpor/node.cjs`.
A script with an option of its own called `--permission-mode` did not get the file, so its `randomUUID` kept its cache, which a fork shares. `worker.constructor === Worker` was false.

## Cause

V8 reports every script, and Node leaves out only those whose names are not files'. The sentry compared the beginnings of all the arguments with Node's `--permission`.

## Fix

Patch 0270 names the script `node:torpor` in a `sourceURL` comment, compares whole names of options, and mends the constructor.
To stop at the script's name would be exact, but needs the list of Node's options that take a value, which changes with each release.
So a script whose own option is exactly `--permission` still keeps the caches.

## Test

    go test ./internal/sandbox/gvisor -run TestACopyDrawsOtherRandomNumbers

## Cost

None.
