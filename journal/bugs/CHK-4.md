# CHK-4. A crash in the middle of a download was never told

## How it showed

The check of the promises killed a node during a download. The next call read a file as it had been before an answered write, and no call got `data_loss`.

## Cause

It is [CLI-2](CLI-2.md), found a second time.

## Fix

See CLI-2.

## Test

    go test ./test/scripts -run TestACrashInADownloadIsTold

## Cost

See CLI-2.

## Review

A second engineer saw the script fail with the old programs, and pass with the new.
