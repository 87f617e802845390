# NEW-41. A store that was put back under a running writer went unnoticed

## How it showed

The newest segments were taken from the store while its writer ran, as when a bucket is restored in place. The next change was confirmed, although the catalog had a hole before it.

## Cause

A writer compared the store with the registry only at the start of its term. Its next segment then had the mark, so later checks passed too.

## Fix

After each segment, the writer looks for the previous one, or for a snapshot that has replaced it. If neither is there the mark does not rise, and the store counts as behind.
A node on a folder or a bucket then stops, and one on store servers waits. Three other things would have hidden the hole:

- The check passed if the catalog ended beyond the mark. It now wants the mark's own segment too.
- A new snapshot would have mended the catalog, though packs are missing too. The writer now checks before it puts one.
- An interim segment went on from the last one unseen. If that cannot be found, it now goes on from the mark.

What was confirmed before the store was put back is gone with it. No node can prevent that.

## Test

All but the last of these failed before the fix.

    go test ./internal/catalog -run 'TestAStoreThatIsPutBack|TestNoSnapshotHides|TestAnInterimSegmentCovers|TestAWriterGoesOnAfter'

`TestTheMarkRisesOnlyWithProofThatThereIsNoSuccessor` used to fail every read. The new look then held the mark too, and hid a planted bug. It now fails only the reads of closures, and its assertions are as they were.

## Cost

Each segment takes one more read of the store, which is made at the same time as the look for a closure. Each snapshot takes one more listing. Neither was measured.
If every copy of the last segment is lost, a running writer used to go on. It now needs `torpor registry rebuild --accept-loss`, as a node's start does.

## Review

A reviewer saw the tests fail without the look for the previous segment, and without the check before a snapshot. The rewritten test asks for more than the old one, and the test of closures lost nothing.
No false alarm was found by reading. A pruned segment is covered by its snapshot, a damaged one counts as present, and a server that is down gives an error that is tried again. Only a folder or a bucket stops its node.
