# UPG-6. After a passing read error, a prune deleted a backup that it was to keep

## How it showed

A model that tested upgrades made a destination's disk fail its reads for a second, as a prune came to the original's only summary. The prune deleted that backup, and exited with 0.

## Cause

A folder's `EIO` was damage, and a summary that is lost makes its backup useless.

## Fix

[STF-3](STF-3.md) fixed it: the prune now fails, and deletes nothing.

A search for the same mistake found one in `keepTwice`, which gives a spare to a pack that a prune may still delete. After one failed read it deleted the only copy, to put it again.
If that put failed too, the pack was gone. It now tries the read for 30 s, and keeps the bytes while it repeats the put.

## Test

    go test ./internal/backup -run 'SummaryCannotBeRead|GetsASpare'

## Cost

A backup takes 30 s to replace a copy of the wrapped key that has a bad sector.
