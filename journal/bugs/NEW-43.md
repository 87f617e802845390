# NEW-43. A stalled change of the secret that is killed after a change back loses the data key

This is open.

## How it showed

A change from A to B stalled before its erasure, and a change back to A ran to its end. The first then erased A's wrapping, and was killed before it could put B's back. No secret opened the store.

## Cause

This is what the fix of [OPS-11](OPS-11.md) leaves. A wrapping's name depends only on the secret and the key, so a late erasure removes a wrapping that was put after it began.
With `--dir`, the folder's lock keeps two changes apart, so it takes two commands with `--join`.

## Fix

None has been tried. Each wrapping could have a name of its own, and a change could erase only the names that it had listed before it put its own. That changes the format.

## Test

    KNOWN_BUGS=fail go test ./internal/storage/datakey -run TestAStalledChangeThatIsKilled

## Cost

None so far.
