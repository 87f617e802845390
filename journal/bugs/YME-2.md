# YME-2. After a slow upload, a front that stalled delivered the call late

## How it showed

A model that tested the fix of [XLA-1](XLA-1.md) found it. After an upload of 3 MiB at 4 Mbit/s with a wait of 1 s, the front was stopped for 4 s. The guest then ran the call.

## Cause

The front added all the time of the upload to the arrival of its last bytes. So the time before that arrival was forgiven twice.

## Fix

It forgives at most the time for which the last bytes had waited when it began to read them.

By reading, a stall in any read but the last can still be forgiven, as can one between two reads.

## Test

    go test ./internal/front -run TestASlowUploadExcusesNoLaterStall

It failed without the fix.

## Cost

None.
