# STF-3. A passing read error of a folder was called a loss

## How it showed

A model that tested the stores made a folder's disk fail its reads for 3 s. An awake actor was rolled back, and its client was told to give up memory that was sound.

## Cause

A folder took one `EIO` for damage. The same verdict could end a node's tenure, give up a fallback, or have a prune delete a backup whose summary it could not read.

## Fix

`EIO` is now `store.ErrUnreadable`, which may pass, as on a store server. A file system's own failed checksum is still damage.

A real bad sector gives the same error for ever, so each caller that must get past one now says so:

- A backup tries for 30 s, and then copies round the sector, and names the actor. It deletes nothing on that guess.
- The catalog's check and its verification take the object for damaged, which costs at most a snapshot. A rebuild does so only with `--accept-loss`.

To call it damage after some time was weighed for guests too. Any limit would end some guest whose disk comes back.

## Test

    go test ./internal/storage/store -run TestFolderTakesNoIOErrorForDamage
    go test ./internal/backup -run 'BadSector|AwayForAMoment'

The first replaces a test that demanded the wrong verdict.

## Cost

A guest with a real bad sector in its memory waits until it is rebooted. A deleted actor whose manifest has one keeps its packs until the disk is mended. A backup takes 30 s more for such a pack.
