# NEW-450. Repair wrote a forged copy over a rotten true one

## How it showed

The suite found it. On a swamped machine, `TestAForgedCopyIsNotSpreadOverRottenTrueOnes` failed once, while a store server was silent.
One copy of a pack was forged, and the other two were true but rotten in different places. Repair replaced a true one with the forgery, so the pack could no longer be pieced together.

## Cause

The fix of [NEW-123](NEW-123.md) prefers a pack that is pieced together to a copy that only passes its checksum. But if the piecing failed, as it does while a holder is away, repair went on with that copy.

## Fix

Bytes that are not known to be authentic replace no damaged copy, and do not let repair remove a damaged spare. A later pass tries again.
An empty marker, such as a closure, counts as authentic, because its name fixes every byte of it.

## Test

    go test ./internal/storage/store/repair -run TestAForgedCopyIsNotSpreadWhileARottenTrueOneIsAway
    go test ./internal/storage/datakey -run TestAnEmptyMarkerIsAuthentic

## Cost

If a pack has only forged copies, and rotten ones that cannot be pieced together, repair never finishes with it. Their servers cannot be retired until its actor has been deleted.
A rotten copy is not mended either of an inquiry that holds a name, which is short-lived, or of a key under another secret, which that secret's nodes mend.

## Review

Somebody who did not write the fix read it as of ef3fabba. It does keep a forgery off a rotten true copy, but **it broke the repair of true objects that have no proof.**
`datakey.Authenticator` is false for every closure, bid, era marker, inquiry and tenure, since none is sealed, and for a key that is wrapped under another secret.
It is true for checkpoints' packs, and for the catalog's segments, snapshots and parts.

One rotten copy of such an object was then never replaced, even beside two good ones, and no copy was made elsewhere. That blocks the retirement of its other holders.
A closure is never deleted, so for it the block is for good. `torpor ready` counts a rotten copy as held, so by reading it does not wait for one.

A trial had four copies, of which one was on a retiring server and one of the others was rotten. With no proof, the copy was still rotten after three passes, and `Remaining` was 1.
With a proof, the copy was mended and `Remaining` was 0. `TestAPackWithNoProofIsRepairedAllTheSame` misses this, because none of its copies is rotten.

The author then made the change that this reviewer proposed, so that empty markers count as authentic.

A second reader went through that change and every put of a marker, ran no cluster, and found no fault. Closures, bids, era markers
and shared tenures are always empty. An empty forgery would now outrank a true inquiry or tenure that holds a name.
But those are put only in a folder or a bucket, where repair does not run. "Authentic" here proves the bytes, and not who put the marker.
