# NEW-752. A deleted actor's token opened the next actor of that id

## How it showed

A stress test made a token for an actor, deleted the actor, and made another of the same id. The token read the next owner's file. tokens.md said so, and left it to the operator.

## Fix

A token for one actor now ends in the transaction that deletes that actor.

| option | why not |
|---|---|
| The actor's uid in the token | A token may be made before its actor, and older tokens have no uid. |
| Bind it to the first actor that it is used on | A token that its first owner never used would open the second actor. |
| Revoke the tokens at the deletion | A revocation takes up to 5 s to reach all routers, and is kept for good on each. A million deleted actors would leave 100 MB. |
| A random *life* for the id, in the registry and in its tokens (chosen) | |

The first token of an id makes its life, and the deletion removes it. A router reads the life and the record at one revision, and remembers the uid.
Requests then name that uid, so they need no further read, and cannot reach a later actor however old the router's knowledge is. Other calls read the life each time.
That also keeps an ended token from the next owner's secrets, and from making the next actor itself.

The first node of this version gives a life to each token that is listed already. It cannot know whether such a token's actor was deleted and made again before that.

A router's cached record may be of the earlier actor. A request that named the next one's uid was then refused as `not_found`. Such a record is now read again.

## Test

    go test ./test/front -run TestATokenForOneActorEndsWithIt
    go test ./internal/registry -run TestATokenOfAnOlderVersion
    go test ./internal/router -run TestARequestFindsItsActorThough

## Cost

A token can no longer delete its actor and make it again: use a prefix for that. Its calls other than requests, pauses, resumes and forks take one or two more reads.
The secrets of the owner `actor:ID`, and a snapshot called ID, still belonged to the id, until [NEW-970](NEW-970.md).
