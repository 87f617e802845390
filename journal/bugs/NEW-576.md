# NEW-576. `torpor store retire` asked for no proof if the server had just lost its disk

## How it showed

A tester saw it in the code, and a reviewer repeated it with real processes. One server had the last copy of a template, and started on an empty folder,
as when its disk is not mounted. `torpor store retire` said that it was retired, with no `--accept-loss`. The operator might then have discarded the real disk.

## Cause

The command needs no proof for a server that says that it is empty. It did not ask whether the server was still filling.

## Fix

A server that is filling never counts as empty (`repair.IsEmpty`). So the command reads every head from the others, as for a server that is down.
In the case above it now waits, and names the template, but only until a node takes the mark off. The rest is [NEW-590](NEW-590.md).

## Test

[NEW-590](NEW-590.md)'s fix has replaced this one, and its test covers both:

    go test ./test/scripts -run TestAServerWhoseUnmountedDiskHasTheLastCopyIsNotRetired

## Cost

To retire a server that is filling reads the whole store once.

## Review

A second helper retired a real server that was filling, in a sound store. That took 20 s, and the check passed afterwards.
By reading, a retirement now waits where it used to end only while the mark stays and the proof fails, as when another server is down and some actor is damaged.
It then says why, and `--accept-loss` ends it. The reviewer also found [NEW-590](NEW-590.md).
