# NEW-91. With two machines, or five store servers, an old registry could pass a node's check

## How it showed

Only two store servers were up, and they took an interim segment. Then the others came back, those two went down, and the registry was one from before the segment.
A node started on it. So a change that the segment had confirmed would be undone.

## Cause

The check at a node's start bears the loss of one machine among several, and of any servers while the rest are enough for three copies. Either loss could hide both copies of an interim segment.

## Fix

A put settles for two copies only if a node's start would refuse to do without those two servers. The put and the listing call the same function, so they always meet.
With two machines, a change that one has confirmed cannot be heard by a start that bears its loss. One of the two had to go, and [STO-3](STO-3.md) demands the start.

## Test

The test used to put such a segment, and want the start refused. It now wants the put refused, which failed before the fix. A new case, with one holder on each of two machines, has the old assertions.

    go test ./internal/catalog -run 'TestNoOldRegistryPassesWithTwoMachinesOrFiveServers'

## Cost

Availability: no request is answered and no change confirmed while only two of five or more servers take writes, or only two servers on one of two machines. A retiring server counts among the five.

## Review

A reviewer read the changed test. It is as strict: a put that is refused confirms nothing, and the new layout keeps the old assertions.
