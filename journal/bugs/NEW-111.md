# NEW-111. A lone node that had crashed did not start while its bucket refused puts

## How it showed

The start failed with "ask whether the store is in use". After a clean stop the node started.

## Cause

The inquiry of [OPS-5](OPS-5.md) is a put, and was all that kept a copy of the node out.

## Fix

The node starts without the inquiry. That is safe since [NEW-42](NEW-42.md): it confirms nothing until the bucket takes its tenure.

## Test

It failed before the fix.

    go test ./internal/catalog -run 'TestALoneNodeThatCrashedStarts'

## Cost

A copy that starts while the bucket refuses puts is not refused at once. One of the two stops when the bucket takes puts again.

## Review

A reviewer saw the test fail without the fix.
