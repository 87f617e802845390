# NEW-354. A store server cannot be retired once another has its address

## How it showed

The second tester of the operator's tools found it. A machine was lost, and a new one with another name got its address.
`torpor ready` called the lost server serving, and `torpor store retire` never returned for it. That breaks promise 180.

## Cause

Of two servers with one address, the store's client keeps the one whose name sorts first. The retirement then waits for a server that its client does not have.

## Fix

It is open. A server that the client ignores holds nothing of its own, so it could be removed at once.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestAServerWhoseAddressWasReusedCanBeRetired

## Cost

None so far.
