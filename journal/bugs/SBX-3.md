# SBX-3. A child that leaked while it started a subprocess got pid 1 killed

## How it showed

The log showed the leaking child killed, and then pid 1, which had 9 MiB. The actor was rolled back.

## Cause

The OOM killer left out a child of `vfork`. That child kept the victim's memory alive, so the kill freed nothing, and the killer went on through every process.

## Fix

With patch 0165 the killer scores address spaces, and kills every process that shares the one that it chose, as Linux does.

## Test

    go test ./test -run 'TestALeakDuringASpawnSparesPid1'

## Cost

Not measured.

## Review

A second engineer read the patch, and found nothing. The only change to the reproduction is `t.Parallel`, so it is as strict.
