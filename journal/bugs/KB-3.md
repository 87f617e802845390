# KB-3. An orderly stop rolls back an actor whose saves are refused

This bug is open.

## How it showed

The review of [NEW-195](NEW-195.md) showed it on real processes. A sandbox refused every save, and the stop ended its guest after 30 s. The rollback was counted, and the node ended with an error.

## Cause

The work is only in the memory of a process that cannot write it out, and a stop must end that process.

## Why no change to the stop fixes it

| option | result |
|---|---|
| Wait without limit | That was built, and was NEW-195. The guest is frozen, so its saves go on failing, and whatever ends the wait loses the same work |
| Reboot the actor | That was tried. It keeps the newest files, but destroys memory that was confirmed as saved |
| Leave the sandbox running for the next start | Its pager, volume and network are in the node's process, and a stop may come before a restart of the machine |

Only the causes of a refusal can be removed, one by one. Nothing that was confirmed as saved is lost.

## Test

    KNOWN_BUGS=fail go test ./internal/router -run TestAStopRollsBackNoActorWhoseSavesAreRefused

## Review

A second model read the argument after actors had got fallbacks, and found it sound. A fallback is older than the head, so it has none of the work.
