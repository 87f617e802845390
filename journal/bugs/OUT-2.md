# OUT-2. `torpor mcp` did not end at SIGTERM while a command ran

## How it showed

A model that read the code against what it uses found it.

## Cause

The SDK waits for the open calls, and does not cancel them.

## Fix

Each call's context ends with the server's, which kills its command.

## Test

    make test TESTS='-run TestMCPKillsItsCommandsWhen ./test/clients'

## Cost

None.
