# CLT-1. A cancelled MCP call used up the notice of a crash

## How it showed

A model that tested the clients found it. A host cancelled a command during an outage, and later tools read the lost state with no error.

## Cause

After the cancellation the server went on following the command, and sent it a kill. One of those got `state_lost`, which the client counted as told, and the host dropped that result.

## Fix

A tool's calls end with its context. Only the kill and the release outlast it, and those are `Unheeded`. A count of its own in the server was not needed.

A cancellation that crosses the tool's result on its way still hides the notice, since the protocol acknowledges no result.

## Test

    make test TESTS='-run TestMCPTellsOfACrashThatOnly ./test/clients'

## Cost

None.
