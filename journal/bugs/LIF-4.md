# LIF-4. A snapshot of a rescued actor lost the template's command

## How it showed

The snapshot's command was the guest agent, and no reboot of its actors could start the real one.

## Cause

`PlanFork` took the spec from `Record.Spec`, which puts a rescue's command, user and folder in place of the template's.

## Fix

It takes `Record.SnapshotSpec`, which has only the actor's own limits. The snapshot's memory still holds the rescue, until a plain reboot.

## Test

`go test ./test/lifecycle -run TestASnapshotOfARescuedActorKeepsTheTemplatesCommand`

## Cost

None.

## Review

A second engineer read the change, and found no hole. The reproduction lost only its mark, and passes.
