# STO-3. When one machine with three store servers was lost, no node could start

## How it showed

Four other machines were well, and the lost one had at most one copy of anything. A node logged "waiting for the store, which holds the data key" for ever.

## Cause

A listing of the store's objects failed if any three servers did not answer. It counted servers, and not the copies that they could hold.

## Fix

In a cluster of three machines or more, the put of an object now fails rather than leave all its copies on one machine. A listing therefore does without any
number of servers that share a machine. It does so only if it finds the data key, in case the other machines are new and repair has yet to fill them.

## Test

    go test ./internal/storage/store/replica -run 'TestObjectsCanBeListedWithoutOneMachineOfThreeServers|TestNoObjectIsPutOnOneMachineAlone'
    go test ./test/scripts -run TestANodeStartsWithoutAMachineOfThreeServers

## Cost

If only one machine of three or more is up, the catalog cannot be written, even if that machine has three servers.
A cluster of two machines still cannot do without one that has three servers. No cost in speed was measured.

## Review

A second engineer saw the script fail on the old programs, with "waiting for the store, which holds the data key", and pass on the new ones. The script has not changed.
A cluster of two machines may have all three copies on the one that has three servers. Without that machine its nodes wait, which loses nothing and gives no wrong answer.
