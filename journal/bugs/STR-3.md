# STR-3. All three copies of a pack could be on one machine

## How it showed

A model that tested the store found this. A machine ran three servers, and the two other machines were full. Saves went on, and the loss of the large machine lost an actor.

## Cause

The rule for zones gave a server with no zone none at all, and only objects had a limit for each machine.

## Fix

A pack's third copy must be on another machine while the cluster has one that is not retiring, whatever the zones are. Repair trims no spare copy if the three that it keeps share a machine and the spare does not.

## Test

    go test ./internal/storage/store/replica -run 'TestNoPackIsPutOnOneMachineAlone|TestCopiesOnOneMachine'

## Cost

Saves wait while only one machine of several can take a pack, as the manual had always said. They used to go on.

## Review

A model that tested this fix found RVS-2. `NearlyFull` and `Room` still counted three servers of one machine, or of one zone. So saves did not free replaced pages while the small machine filled, and four actors that did not grow stopped saving in their sixth turn.
Both now follow the rule of a put, and the same actors finished all 40 turns.

    go test ./internal/storage/store/replica -run TestTheRoomOfOneMachineOrZone
