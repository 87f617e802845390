# Rewinding an actor in place

2027-01-08. Status: in use.

To go back to a snapshot, a user had to make a new actor, with another id, other preview URLs and other tokens.
A rewind is now a reboot whose checkpoint takes the snapshot's index. It copies no page, and actors that never rewind pay nothing on any request or save.
It ends the rule that a head never names a pack which it has dropped, so the collector has one more check.

    go test ./test/backup -run Rewind && go test ./internal/service/gc -run Rewind

## Who takes the step

Only the last option was built.

| option | why not |
|---|---|
| The router pauses the actor, and changes its record | A pause queues, so it cannot end a request that hangs, which is when a rewind is wanted. It saves what is about to be thrown away. A busy actor is woken again before the second step. |
| The record names two roots: the snapshot, and the old head for its ledger | Forks, the collector, the store's check and backups would all have to learn of the second root. |
| A reboot with another checkpoint | It needs a node, even for an actor that sleeps. In return it has the reboot's repeats, fencing and failures, and adds one line to a save. |

## The ledger

Spent ids must stay spent, and a repeat of an undone request must say so. We first meant to keep the head's ledger, and mark its later entries.
That is wrong for a rewind forwards: after going back to A and then on to B, the requests between them are in the guest again, and a repeat would be told to run them anew.
So the new checkpoint begins with the snapshot's ledger, and gets each later id as undone. A rewind therefore reads the head's whole ledger, about 70 bytes a request.
It saves after each 100,000 ids, which bounds its RAM but for 8 bytes an id.

At first `lost` could not shrink, and still listed what a rewind forwards had brought back. That was [KD-18](bugs/KD-18.md).

## The collector

[It reads the head, and then the pins.](forks.md#order-matters-four-times) A rewind and the deletion of its snapshot both fit between the two, and the scrubber keeps a head for 10 s.

| option | cost |
|---|---|
| Copy the pages | Time and room grow with the actor. |
| The actor holds the pin for life | It keeps a whole checkpoint for each snapshot that it was ever rewound to, and no quota counts those. |
| The rewind holds the pin until its commit, and the collector reads the count of rollbacks again (chosen) | One more read for each note of lent packs. |

The hold names the count that the rewind expects. So if its router dies, the collector can tell with no clock when the hold is over.
A hold whose rewind never began [runs out](bugs/KD-60.md). `test/model/pins.pml` does not have rewinds.

## Not done

The timeline calls a rewind a reboot, since its three bits of causes are used up.

## Who may go back to a fallback

A token for one actor rewound it to a fallback, and read a key that had been erased before that token was made. Such a rewind now needs an admin's or a tenant's token.
To allow only fallbacks that are younger than the token would need a date on each, and would still let it undo durable work.
We looked for other ways into the past. Checkpoint 0 is a fallback too. A snapshot is open only to tokens that allow its name, which its maker chose. Forks and exports have only the head.

    sudo go test ./test/front -run TestOnlyAnAdminOrATenantMayRewindToAFallback
