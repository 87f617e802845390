# CLT-5. MCP and `exec` reported a command that had run as "connection refused"

## How it showed

A model that tested the clients found it. The only router died during a command, and stayed away for longer than `--wait`.

## Cause

Only Torpor's own refusals became `unconfirmed` after a command's beginning. A failure to connect also took the place of an earlier attempt's doubt.

## Fix

Each failure of the link after the beginning, or after an attempt that may have arrived, is `unconfirmed`, unless the caller has cancelled.

## Test

    go test ./client/agent -run TestARouterThatHasGone

## Cost

None.
