# Template names

2027-01-08. Status: in use.

One sleeping actor held a template's name for good, so nobody could ship a new version under it.
A name now moves in one transaction, the earlier template is renamed, and the collector deletes it after its last actor.
Creating, waking and deleting an actor cost what they did. An unused build lingers for up to 10 s.

    go test ./internal/registry -run 'Replaced|RaceForAName|RepeatedPublication'
    go test ./test/templates -run TestAnEarlierBuildLastsAsLongAsItsActors

## The problem

A trial as a new user pushed a new image, and made its template again. That got "delete it first", and the deletion got "delete its actors first".
Only the renewal of `base` after an upgrade could move a name, and it left the earlier template for an operator to delete.

## Options

None of these was measured, since they differ in what they store and not in speed.

| option | verdict |
|---|---|
| Rewrite the record of each actor to name the old build | It takes a write for each actor, and cannot be one step. |
| Key templates by uid, and make names pointers | It is the cleanest, but each creation would read twice, and all stored templates would need converting. |
| Rename the old template to a name that its actors can work out from their own uids | **Chosen.** The renewal of `base` did this already, and no actor's record changes. |

| who deletes the earlier build | verdict |
|---|---|
| The transaction that deletes its last actor | Each deletion of any actor would have to ask whether it is the last, and a build with no actors needs another way. |
| The collector, by reading all templates | Snapshots are templates too, and there may be very many. |
| The collector, from an index of replaced templates | **Chosen.** With none, it is one empty read in 10 s. With some, it is two reads for each. |

## What was found on the way

- The former name was the old one and 13 characters more. For a name of over 50, no call could have named it. It is now cut to fit.
- A replaced template must not be replaced in its turn. Its actors can work out one renaming, and not two.
- A commit that is repeated can find its own template already replaced by a later build. It must not take the name back, and does not, since its build's key has gone.

`template create` still refuses a name that is taken, unless it has `--replace`: programs rely on that conflict to make a template once.
A snapshot is not replaced either. It may be a tenant's only copy of some work.

A `base` that an earlier release renamed is not in the index, and stays until it is deleted by hand.
