# NEW-205. A drain or a stop could deadlock two actors that took turns in RAM

## How it showed

A review of [NEW-100](NEW-100.md) found it. A node had room for one of two guests. Each was in a request, and neither could answer until the other had run, as when one has called the other.
Once a drain began, the parked one never ran again. The drain would have waited for the template's `--max-busy`, which is an hour.

## Cause

An actor that had to leave the node never stepped aside, although a drain waits for its response to begin. Since NEW-100, the parked actor no longer came back without room.

## Fix

During a drain or a stop, an actor whose response has not begun takes turns in RAM like any other.

## Test

    go test ./internal/router -run TestActorsThatMustLeaveStillTakeTurnsInRAM

It failed before the fix.

## Cost

On a node that is out of RAM, a drain may park a guest that would soon have answered.

## Review

It was read, and not run again. A leaving guest steps aside only while its response has not begun, and never during a reboot or a fork. No fault was found.
