# KE-71. A test that was marked as a whole hid any new fault in it

## How it showed

A model that reviewed the tests saw that eight of them could not fail, even by a panic or a hang.

## Cause

`knownbug.Open` runs its test in another process, and takes any failure for the known bug.

## Fix

Seven of the eight now pass only their bug's assertion to `knownbug.Expect`. They are those of NEW-21, NEW-132, NEW-230, NEW-260, NEW-341, NEW-522 and NEW-690. Their limits and workloads are unchanged.
The scripts of `test/knownissues` mark only their verdict. One that cannot set its scene is skipped loudly, and one with a mistake in its own code fails.

KNO-1's test is still marked as a whole, since its deadlock can also wedge the cleanup. Nothing was tried to make it show its bug again.

## Test

Each of the seven was run, showed its bug, and passed. A stray second call of `t.Parallel` in one of them panicked, and that failed the run.
`TestOnlyAScriptWithAMistakeGivesNoVerdict` covers the scripts.

## Cost

The set-up and cleanup of those seven tests can now fail the suite.
