# NEW-316. One old store disk undoes a change of the secret

## How it showed

The tester of the operator's tools found it. One server came back with a disk from before `torpor secret change`, and was later emptied. The old secret and the other disks were then enough for a rebuild.
That breaks promises 179 and 206.

## Cause

Repair never judges an object dead, and `datakey.Repair` does not erase a wrapping under an earlier secret.

## Fix

A change of the secret writes the names of all the earlier secrets into the new wrapping. Before repair copies a wrapping or a proposal of another secret,
it reads its own wrapping from the store. If that names the other's secret, and has a higher generation, repair erases the other and vacuums its volume.
If the store cannot say, repair copies nothing. So the highest wrapping is still never erased, nor that of a change which is under way.

If every copy of the present wrapping is lost, the one that a node puts back names no earlier secrets.

## Test

    go test ./test/scripts -run TestAnOldDiskDoesNotBringBackTheOldSecret
    go test ./internal/storage/datakey -run TestOnlyWhatAChangeOfSecretHasReplacedIsSuperseded

## Cost

The format has changed: a wrapping grows by 4 bytes for each earlier secret. Older wrappings are still read, and name none.
An older program takes a wrapping from a new change of the secret for damaged, and does not start.

## Review

A second engineer found no way to make repair erase the last wrapping: it erases only after it has read a higher one from the store, under its own secret.
On a real cluster the secret went from A to B, back to A, and to B again. Old disks from under both secrets came back, and one disk was emptied. The node started each time, and every actor woke.
From reading, one copy of the higher wrapping is enough for the erasure. So after a change that was interrupted in its put, the key can have one copy until that same review has made the others.
