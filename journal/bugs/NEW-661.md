# NEW-661. A test of a second cluster knew only one of two right errors

## How it showed

The reviewer of [NEW-395](NEW-395.md) found it by reading. It was not seen to fail.

## Cause

The test was wrong after the second change for NEW-395. A store server announces its data and its list apart, and a node now stops at either sign.
On a slow machine the list can come first. The test looked for the words that name the other sign.

## Fix

It looks for the words that both errors share. The node must still stop, say that the registry has been emptied, and advise a rebuild.

## Test

    go test ./test/scripts -run TestNewMachinesFoundNoSecondCluster

## Cost

None.

## Review

A second reader read the change. The node must still stop and advise a rebuild. Only the sign that its error names is now left open.
