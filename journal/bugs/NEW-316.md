# NEW-316. One old store disk undoes a change of the secret

## How it showed

The tester of the operator's tools found it. One server came back with a disk from before `torpor secret change`, and was later emptied. The old secret and the other disks were then enough for a rebuild.
That breaks promises 179 and 206.

## Cause

Repair never judges an object dead, and `datakey.Repair` does not erase a wrapping under an earlier secret.

## Fix

It is open, and no fix has been tried. A node cannot tell such a wrapping from that of a change which is under way, since it lacks the other secret. The change could record the names that it has erased.

## Test

    KNOWN_BUGS=fail go test ./test/scripts -run TestAnOldDiskDoesNotBringBackTheOldSecret

## Cost

None so far.
