# KB-16. Forks of a Node.js script that had an option `--permission` of its own gave the same UUIDs

## How it showed

A model found it in [NEW-800](NEW-800.md), and another showed it: `node /app.js --permission read` and two of its forks drew the same `randomUUID`.

## Cause

The sentry looked for Node's `--permission` in all the words, and then did not give Node the file that turns its caches off.

## Fix

The patch `0405-scripts-own-options` stops at the script's name. To find that, it lists Node's options that take the next word as their value.
If a later Node has another, and it comes with a separate value before `--permission`, Node refuses to start. `--option=value` avoids that. No repeat is silent.
An actor on an older sandbox build keeps the bug until a reboot.

## Test

    go test ./internal/sandbox/gvisor -run TestACopyDrawsOtherRandomNumbers

## Cost

The list must follow Node's releases.
