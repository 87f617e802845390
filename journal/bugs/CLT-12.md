# CLT-12. An MCP tool ignored `--wait` if its only router was frozen

## How it showed

A model that tested the clients found it.

## Cause

The Go client leaves a silent router only for another. The other commands have a watch of their own, and `mcp` had none.

## Fix

That watch runs beside each call of a tool, which then fails as `unconfirmed`.

## Test

    make test TESTS='-run TestMCPGivesUpAFrozenRouter ./test/clients'

## Cost

A health check each 2 s during a long tool. As for other commands, the wait is at least 10 s.
