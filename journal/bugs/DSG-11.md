# DSG-11. A refused rebase let two serial requests run at once

A model that reviewed the design suspected it, and a model that tested the operator's tools showed it.

## How it showed

A request read a number, worked for 12 s and wrote it back. A rebase with a mistyped path cut that request, and got 409. The next request ran beside the first handler, which then overwrote its durable write.

## Cause

A rebase cut every exchange after half of its wait, where a pause waits for a serial one. Its checks came only after the guest had been put to sleep.

## Fix

A rebase now waits by the pause's own condition, `Facts.OwesResponse`, and is refused at its deadline with nothing cut. Its guest also settles before the freeze, as for a pause.
The snapshot's name, the tenant's room and an awake guest's paths are checked before anything is cut.
A later refusal keeps the actor's hold, makes a background actor's wake timer due, and counts no crash.

Two ids that share their first 47 bytes still cannot be rebased with one key, but the second is now refused untouched.
A refusal by the copy or the trial has still cut the streams, as a pause does. To avoid that, the trial would have to run beside the actor, on files that are out of date.

## Test

    go test ./internal/router -run 'TestARefusedRebase|TestARebaseWithAMistypedPath|TestEachKindOfRebootInEachState'

## Cost

A rebase of an actor whose serial request hangs is refused. A reboot is the way out. The snapshot is planned twice, which reads the manifest once more.
