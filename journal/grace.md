# Letting a guest run on before a freeze or a commit

2027-01-08. Status: in use.

A guest that had chosen to exit was preempted before it made the call, and was saved so. It exited at every wake, and its memory was lost.
Now a guest that is not blocked runs on until it blocks or has computed for 50 ms, before it is frozen and before a cut of it is committed.
In a reproduction, 26 of 201 guests were lost before, and none of 190 after. A commit waits for that, and for up to 5 s on a starved node.

    go test ./internal/router -run TestAGuestThatIsStarvedOnItsWayToAnExitIsNotSaved

## The problem

The guest of [the check of the promises](promises-check.md) sleeps until a moment, reads the clock, and exits if it is less than 0.3 s late.
So only a cut between that reading and the call can doom it. That is a few instructions, and yet it happened in three parts of four.

The records have no times of cuts. In three of their four losses, the fatal checkpoint was that of the answer's own epoch.
That answer came 0.35 to 0.75 s after the guest had logged the request, which is about when it was to exit. In the fourth, the guest was cut three times in six seconds. We cannot tell what it waited for.

So we played the story by itself, with a script that is not kept. Ten such guests shared two workers, on four cores beside 16 spinning processes.
Each was woken from packs, and was told in a durable request to exit within 0.1 s, so that a cut fell near its moment. One kept the check's 0.5 s.
The guest kept the time that it had read, and its parent printed that after each death. The node logged each cut and commit.

Two runs lost 15 of 115 guests and 11 of 86. We have the node's log of the second, and all eleven cases were alike:

- The cut began 1 to 12 ms after the guest had read the clock.
- The guest had been preempted, and was runnable. An oversubscribed node preempts a guest for its cut, and a preempted guest lets others go first.
- At the commit, 48 to 132 ms after the reading, it was still runnable. Seven were stopped, and four were on a worker again.

So the last look at the port, which [NEW-1030](bugs/NEW-1030.md) added, saw a guest that had hardly run since the cut, if at all.
A wake from such a checkpoint is in the same state until it has run, which would explain why later checkpoints of it were committed too.

We also guessed that a restored guest might read a stale clock. The guest that was cut 0.5 s before its moment was never lost, and every fatal reading came before its cut.

## The options

| option | verdict |
|---|---|
| Keep the checkpoint before, and go back to it in a crash loop. | It would not depend on timing. But promise 1 rules out an older checkpoint, and it would undo durable answers. |
| Wait for a fixed time before each commit. | Every save pays, and a starved guest still does not run in it. |
| Restore each checkpoint on trial. | Every save pays for a wake. |
| **Wait until the guest has blocked, or has computed for a while.** | Chosen. It is measured by the guest's own progress, and needs no new call to the sentry. |

## The bounds

- **50 ms** is of the whole sandbox's processor time. In the eleven cases it used 9 to 21 ms from before the cut to the commit, and about 10 of those were the cut's own, which do not count.
- **5 s** is half of the default `Torpor-Wait`. Promise 1 needs some bound: nearly every starved guest is sound, and has answers to save.

## What it costs

A guest that was stopped while blocked pays nothing at a commit. A running one pays a call to its sentry, and each guest that settles pays a read of its cgroup.
A durable answer of a guest that keeps computing takes at least 50 ms from its cut. A preempted guest must get another turn first.
In the reproduction the median durable request took 2.4 s and not 0.4 to 0.6, but most of those now wait 2 s for the guest's exit, and get `interrupted`. We did not time sound guests.

## What is left

No node can tell whether a program will exit. A guest is still saved if it blocks, or computes for longer, between its choice and its exit, or makes that choice just as a grace before a freeze ends.
So is one that gets nowhere in 5 s, one that must give up its RAM while it is busy, and one that is frozen to share its worker while its next request waits.
[Probation](bugs/NEW-420.md) bounds the harm.
