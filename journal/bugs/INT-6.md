# INT-6. A file's setuid and setgid bits vanished over a sleep, if an open had truncated it

## How it showed

A model that tested memory and files found it. After an open with `O_TRUNC`, or an `fallocate`, `stat` showed the mode 6755. After a sleep it showed 0755.

## Cause

The host cleared the bits at once. The sentry kept the mode that it had cached, until a wake read the host's.

## Fix

With the patch `0404-cleared-setuid`, the sentry takes those bits from the host after each write, truncation, allocation or change of owner.
An actor on an older sandbox build keeps the bug until a reboot.

## Test

    go test ./test/files -run Stories/cleared_setuid

## Cost

Such a change of a file that has one of those bits costs one more `statx`.
