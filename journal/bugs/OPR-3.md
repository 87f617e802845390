# OPR-3. One rotten bit cost a whole pack in a growth, a backup or a restore

## How it showed

A model that tested the operator's tools found it. One bit had rotted in a page of a template that no actor read. After the growth, no actor of that template woke.

## Cause

The copier copied nothing of a pack that failed its checksum, though readers check each frame by itself.

## Fix

A pack that has no sound copy is copied as it is, and still named as damage. If the disk refuses some blocks, the rest is read around them.
A backup trusts the packs that its destination lists, so the next one would have called itself whole. An empty object, the pack's flaw, is therefore put first, and has every later backup read that pack again and mend it if it can.
A list in the summary would have missed the packs of an interrupted backup. To refuse the growth would have left backups and restores with the same loss.

## Test

    go test ./test/backup -run TestOneRottenBitCostsNoActorThatDoesNotReadIt
    go test ./internal/backup -run TestAPackIsReadAroundABadSector

## Cost

A destination has a new kind of object, 19. Each backup reads the packs that have flaws.
