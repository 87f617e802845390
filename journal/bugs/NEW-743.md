# NEW-743. A write to a private mapping detached its neighbours from the file

## How it showed

It was a documented gap. After a write to one page of a `MAP_PRIVATE` mapping, the pages within the same 2 MiB no longer showed changes to the file. On Linux they do, though POSIX leaves that open.

## Cause

A fault is dear in gVisor, so it copies 2 MiB at each.

## Fix

Patch 0248 copies only the page that is written. The data segments of programs and libraries are still copied 2 MiB at a time:
each start writes most of their pages, and a file that is rewritten under a running program breaks it on Linux too. So is memory that a `fork` has shared, which follows no file.
To copy more when the writes look sequential would bring the wrong answer back, at the end of each run.

## Test

    go test ./internal/sandbox/gvisor -run TestSettingsDoWhatTheyDoOnLinux

## Cost

A program that writes every page of a private mapping of a data file takes a fault for each. For 64 MiB that took 1.26 s in place of 0.16, at a load of 70.
