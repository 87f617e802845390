# KE-36. A keeper on a full disk refuses logs that it used to take

It is still open.

## How it showed

A model that audited the changes to the tests saw that a keeper's test had been cut from entries of 100,000 bytes to 25,000. With the old size it fails every time. Nothing that the keeper acknowledged is lost.

## Cause

A keeper's two files begin with 512 KiB each, where they had 2 MiB, and cannot grow on a full disk.

## What was tried

The old size is back in a marked test. The files were not made larger again: that takes 21 MiB from `full-small-machine`, which failed for want of them because of [NEW-61](NEW-61.md).

## Test

    go test ./test/keepers -run TestAKeeperTakesLargeLogsOnAFullDisk
