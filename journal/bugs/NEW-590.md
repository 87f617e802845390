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

Each retirement reads the whole store once, and needs `--accept-loss` while any actor is damaged, or if no node has ever started.

## Review

A second reader retired live servers on real processes. Three clients made durable writes, while two more forked, took snapshots, and deleted actors and templates.

- One retirement ended in 21 s, and two at once in 44 s. No proof failed, and `store check` then found three copies of everything.
- With no load, and another server killed just before, a retirement ended in 42 s. An earlier try was stopped at 45 s, when its count had just reached 0.
- Three more tries were stopped after 20 to 60 s, while packs were still being moved. They had not reached the proof, so they show nothing about it.
- **One small regression.** Before any node has started, the store has no data key, so the proof fails and the command waits. The old program ended in 3 s.
  It ends with `--accept-loss`, or once a node has started. To take a missing key for a proof would be unsafe, since servers that lost their disks have none either.

Both deleted assertions said that a server must not be spared the proof: one whose address has gone to another, and one that is filling.
Only `--accept-loss` spares it now, so the code is stricter than they were. The second also said that an empty server is spared, which was this bug.
The check of `Remaining` beside the first is unchanged. A large store was not tried.
