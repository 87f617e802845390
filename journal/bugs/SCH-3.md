# SCH-3. After light wakes of a template, its large actors were let in with too little RAM

## How it showed

A model that tested the rules against thrash found it. Twelve actors of a template woke from packs and touched little. Five others then woke at once, and each read its 150 MiB.
The actors held 517 MiB on a node that had 375 for them. Under fb5f72e0 they held 348.

## Cause

A first wake from packs was given the share of its size that the template's last ones had needed, however small that was.

## Fix

At most 32 MiB is taken off an actor's own size. The same play then held 346 MiB in both of two runs.

## Test

    go test ./internal/policy/schedule -run TestOthersLightWakesTakeLittleOffALargeActorsSize

## Cost

A large actor's first wake from packs reserves nearly all that it held, as before. We did not run `thrash` again.
