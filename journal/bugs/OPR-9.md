# OPR-9. An import from a rebuilt cluster repeated seqs

## How it showed

A model that tested the operator's tools found it. The imported guest got seqs that it had had before, and lost a timer at the next rebuild. It is also DR-15.

## Cause

A rebuild set every seq to the floor of its generation, so an import took its seq modulo the span of a generation. Its timers kept theirs, which the next rebuild's range in `lost` then covered.

## Fix

An import keeps its seq. A rebuild or a restore adds to its floor as many generations as the actor's seq is ahead of its fence.
To leap from the record's own seq would not do, since two restores of one backup would then give the same seqs. An actor that an earlier release imported keeps the seqs that it has.

## Test

    go test ./internal/registry -run TestAnImportRepeatsNoSeq

## Cost

Such an actor's seqs use up the generations of both clusters, of which about 9,000 stay exact in a JSON number.

## Review

A model that tested this fix on the real programs found two faults in it. Both are mended.

- **RWA-1.** A restore took such an actor's `next_seq` far above its count of rollbacks, though clients compare the two. The command line did not say that the actor had been restored, and a `Session` would have named that restore at every later rollback. The count now leaps as far as the seq.
- **RWA-2.** An import accepted any seq. With an edited file, the actor's seqs wrapped around to 0. A seq above 2^62 now gets 400.

These tests show them:

    go test ./internal/registry -run 'TestARestoreTakesAnImportsRollbacksToItsSeq|TestAnImportsSeqsCannotWrapAround'
