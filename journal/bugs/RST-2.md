# RST-2. A restore and a backup gave five wrong results that only the manual mentioned

## How it showed

A model read the manual for results that are wrong under default settings, and found these.

| what happened | fix |
|---|---|
| `backup create` exited with 0 though it might lack answered work. | It exits with 1, as for damage. The backup is still kept. |
| A drill fired the original's timers and webhooks. | Both wait for `torpor backup release`. |
| A prune deleted the original's backups in favour of a drill's. | Each restore has a name, each summary has that name, and a prune counts N for each. |
| A token that was revoked after the backup worked again. | A restore lists no token, and a router already refused those that are not listed. |
| A rebuild or a restore took every expiry away, so data outlived its `ttl`. | Expiries stay. |

## Cause

Each was a choice, made because a restore cannot know what came after its backup, nor whether it is a drill. Each chose the side that needs no operator.

## Fix

**The hold is of all timers.** To hold only those from the backup would let a drill's new timers fire. But the release would then have to rewrite every actor's timers, and a timer that its guest sets again in each call would escape at the first request.
The service clock is counted by the same loop, so it stands still too, and that is what puts the expiries off.

**The prune's fix made two more problems.** After a real recovery, the original's last N backups would stay for ever, so there is `--abandon`. And `restore` took the newest backup, which may be a drill's.
To prefer the original's was rejected, since after a real recovery that would go back weeks with no word. It refuses to choose only if the two clusters were both backed up after the restore.

**Expiries were dropped for a reason that had ceased to hold.** A rebuild might have lost a later expiry, but a change of one is confirmed only once the catalog has it. So they are dropped only with `--accept-loss`.
A restore can lose a later expiry. The hold gives the operator time for that, and the backup still has the actor.
I first guessed that E2B's timeouts are not awaited in the catalog. They are, so a rebuild keeps those too. After a restore they still only pause: most are minutes long and renewed all the time, so they would kill what had just been restored.

An E2B access token that came from the token of `cluster.json` still works. It could never be revoked.

## Test

    sudo go test ./test/backup -run 'EveryTokenEnds|UntilItsRelease|ADrillsBackups|MayLack'
    go test ./internal/registry -run 'ARebuildKeepsAQuota|AcceptsALoss'

## Cost

A recovery has two more steps: the release, and new tokens.
The catalog gets the service clock only with other changes, so in a cluster that was idle before its rebuild, that idle time puts expiries off too.
