# DSG-4. A node that was cut off from the store took a reboot, and kept the actor

A model that reviewed the design suspected it, and a model that tested the operator's tools showed it.

## How it showed

A paused actor was rebooted while its last node could not reach the store. That node held it for the whole cut, beside a sound node.

## Cause

A reboot had its own check of admission, which lacked the cut.

## Fix

Requests, reboots, rewinds and both halves of a rebase ask `declinesLocked`. A node that finds itself cut off also gives up a halted incarnation whose head has all the work.

## Test

    go test ./internal/router -run 'TestEachKindOfRebootInEachState|TestANodeThatIsCutOffGivesUpAReboot'

## Cost

None is known.
