# CHK-6. A request id ran twice across a rebuild of the registry

## How it showed

A request got 200, or 502 `interrupted`, shortly before the members lost their disks or while the store was away. After the rebuild its repeat was delivered again.

## Cause

That of [REG-10](REG-10.md): nothing waited for the catalog to have an id.

## Fix

That of REG-10. With the store away, the script's request now gets 504 `unconfirmed`.

## Test

    go test ./test/scripts -run TestARebuildForgetsNoSpentID

## Cost

See REG-10.

## Review

See [REG-10](REG-10.md).
