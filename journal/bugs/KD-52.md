# KD-52. A stall that is shorter than the lease can cost a rollback

This bug is fixed.

## How it showed

A model that read [the design](../silent-nodes.md) listed it. With seed 170101 the check of the promises froze a node for 3.4 s, and its lease was ended after 2.3 s.

## Cause

Promise 346 has a node that stalls lose its actors after half of its lease. At that moment nobody can know whether the stall will end before the lease does.

## Fix

We first wrote that none was possible while promise 346 stood. But that promise need not treat all actors alike: to take a saved one early loses nothing.
An accusation now deletes the node's key, and leaves its heartbeat to run out. While that lasts, `Steps.Reap` takes only the actors that have nothing unsaved, by the record and the sealed log. A process that dies still loses all at once.
At first a node's next start left the last boot's heartbeat too, so a lone node that was killed held its unsaved actors for a whole lease. A start now deletes it.

To give no early verdict at all would have been simpler, and would have doubled the wait of the saved actors too.

## Test

`TestAnAccusedNodeKeepsItsUnsavedActorsForTheWholeLease`. The check's rule `silent-node-is-not-given-up-too-early` now wants no rollback within 4 s, where it had 2 s.

## Cost

When a machine dies or is cut off, its actors with unsaved work are taken over after the whole lease of 5 s, and not after 2.3 s. Those are the actors that have had a request since their last checkpoint, and so the busy ones.
In a freeze of 4.2 s, an unsaved actor was rolled back in both of two runs before the change. After it, in two runs, it answered at the thaw with its work, and a saved actor answered from another node after 2.7 and 3.2 s.
