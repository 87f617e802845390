# NEW-51. A node that was cut off could accept an old registry while both holders of an interim segment were down

## How it showed

The faults are those of [NEW-50](NEW-50.md), but the node does not start afresh. It has been frozen or cut off since before the interim segment, so it has seen nothing that the old registry lacks.
Its check after losing touch passed, and it answered from the old registry.

## Cause

That check did without any two store servers, and an interim segment has only two copies.

## Fix

Each answer of a member names its process. The check after losing touch is as strict as that of a node's start, unless a process that was a member at an earlier check still answers with a quorum.
An earlier attempt judged by connections, which also break on a busy machine, and was undone.

Machines that are put back together with their memory keep their processes' names. That looks the same as a node that was only frozen, which must go on with two servers down, so it is not caught.

## Test

The first failed before the fix.

    go test ./internal/catalog -run 'TestNoOldRegistryPassesWithoutBothHolders|TestANodeThatWasOnlySilentGoesOn'

## Cost

If all the members restart while two of four store servers are down, the nodes answer nothing until a third server is up. Each answer has one more trailer, and a node makes one more read at each member every 10 s.

## Review

A reviewer read the fix for false alarms. If no member is seen to have lasted, the node only tries again, and does not stop.
