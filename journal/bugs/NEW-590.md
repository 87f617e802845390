# NEW-590. `torpor store retire` asks for no proof once a server that lost its disk has stopped filling

## How it showed

This is what the fix of [NEW-576](NEW-576.md) leaves. Its reviewer found it, with real processes. Two of four store servers lost their disks, and a third started
on an empty folder, as when its disk is not mounted. A node was running. `torpor ready` soon passed, though `torpor store check` found no copy of a template and
of several heads. `torpor store retire` then said that the third server was retired, with no `--accept-loss`. The operator might then have discarded its real disk.

## Cause

A node takes the mark of filling off once every pack that it can list has three copies. A pack that no running server has is in no listing.
Without the mark, a server that has given its packs away counts as empty, and needs no proof.

## Fix

Every retirement now asks the other servers for the proof. Nothing counts as empty any more, so `IsEmpty` has gone, with the two assertions about it.

## Test

    go test ./test/scripts -run TestAServerWhoseUnmountedDiskHasTheLastCopyIsNotRetired

It failed in both of two runs before the fix. Its control, in which that server is down, waits and names the template.

## Cost

Each retirement reads the whole store once, and needs `--accept-loss` while any actor is damaged.
