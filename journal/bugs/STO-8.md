# STO-8. After a vacuum that failed at its last step, the next start dropped the volume's newer packs

## How it showed

A rename failed in a vacuum, and repair reopened the volume. A pack that was put after that was gone when the server next started.

## Cause

The mount ignored the vacuum's marker, so the volume went on with its old files. The next start saw the marker, and put the stale copy in their place.
Separately, nothing removed the marker `N.unavailable`, so a volume that had one served nothing even after a restart.

## Fix

Patch 0002 has every mount finish or undo a vacuum first, and refuse if it cannot. `prepareVolume` removes `N.unavailable` once it has checked the two files.
`recoverVacuum` no longer takes an error of `stat` for a marker, and syncs the marker before it acts on it.

## Test

    go test ./internal/storage/store/seaweed -run 'TestPutsAfterAFailedVacuumSurviveARestart|TestStartMendsVolumes'

## Cost

None.

## Review

A second engineer read the patch, and found no way left to open a volume past a marker.
`TestRevive` now closes its volume with a real vacuum that fails, because a bare commit no longer does. Its assertions are the same, so it is as strict.
