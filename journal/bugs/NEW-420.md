# NEW-420. A guest that answers before each exit undoes its answers for ever

## How it showed

The independent checker found it with the probe of `check.sh`, in [the run with seed 100606](../promises-check.md), with no fault.
A guest was saved with a timer that made it exit soon after every later wake. It spent four ids, where the list of promises allowed three.

A later stress test showed the real harm. A guest was saved 2 s before its exit, and got one request a second for a minute.
All 56 got 200, and only the last two were in the actor at the end. It had 19 rollbacks, and no `crash_loop`.

## Cause

Only exits that came before any request made a crash loop. A guest that lived long enough to answer was never in one, and its answers waited for a checkpoint that it never reached.

## What we first got wrong

We left the bug open, because the promise as it was listed cannot be kept: until its first exit, nothing tells such a guest from a sound one, so no node can bound the ids that it spends.
That is still true. But what matters is how many acknowledged answers are undone, and that can be bounded.

## Fix

After three exits from one checkpoint, whether or not the guest answered, it is on probation. `GET` shows `crash_loop`, and every answer is durable.

A new checkpoint used to clear the count of exits. That would end the probation at its first answer, with a checkpoint that is only nearer to the exit, and three more exits would undo answers again.
So the record keeps how much longer the guest must live: twice the time for which it ran past its head before it exited, and a second more. Each commit takes off the time for which the guest was awake in it, and each exit renews it.
A guest that only some requests crash has lived for a moment, so its probation is short. A reboot ends it.

A doomed guest's checkpoints now move up to its exit, with every answer in them. It then exits before it gets a request, and is left asleep as before.
In the same stress test, 14 requests now got 200, and the rest were refused with the cause. The actor had 3 rollbacks, and showed `crash_loop`.

## Test

`TestAGuestThatAnswersBeforeEachExitUndoesNoAnswerAfterItsFirst` replaces the test that asked for at most three ids. `TestProbationLastsUntilCheckpointsHaveTakenTheGuestPastItsExit` checks the end of the probation.

## Cost

Each answer on probation takes a save. The answers before the first three exits are still undone, and counted.
