# NEW-970. The secrets and the snapshot of a deleted actor passed to the next actor of that id

## How it showed

After [NEW-752](NEW-752.md), a token ended with its actor. But a token for the next actor of the id could list and spend the secrets of `actor:ID`, and start from the snapshot called ID.
It also went the other way: a fork of the first actor kept a header that named `actor:ID`, and would have sent the next owner's key to a host that the first had chosen.

## Cause

Both went by the id alone. We went through every key of the registry that has an id in it: timers, logs and crash output go by the uid, and a deletion removes the rest.

## Fix

An actor's secrets are stored under `actor:ID/LIFE`, with the life that its tokens have. A header stores the same, so it means one actor for good.
An admin who sets a secret before the actor exists begins that life. A client still sees the owner `actor:ID`, and the life in a field of its own.

A deletion marks a template that has the actor's name, in the same transaction. No token for one actor can use or delete a marked snapshot.
Such a token's creations and deletions are now also conditional on its life, which it could lose between the check and the write.

| option | why not |
|---|---|
| Delete both with the actor | It destroys a snapshot just when it is needed, and a source's deletion must not harm its forks. |
| Count the deletions of each id | Every id that was ever deleted would keep a key for good. |
| Rewrite the old secrets and headers at the upgrade | The owner is part of what is encrypted, and the headers are in up to 2,000,000 records. |

Old secrets stay where they are. A life of the old form means them, and an id gets such a life only if it has a secret, a token or an actor from before the upgrade.

## Test

    go test ./test/front -run 'TheNext$'
    go test ./internal/registry -run 'TestASecretOfAnOlderRelease|TestATokenThatEndsDuringItsCall'

## Cost

The secrets of a deleted actor stay until an admin deletes them, with `--owner actor:ID/LIFE`.
The upgrade cannot tell a secret that waits for its actor from one whose actor was deleted earlier, so both go to the next actor of that id.
