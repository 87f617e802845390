# KD-52. A stall that is shorter than the lease can cost a rollback

This follows from promise 346, and stays.

## How it showed

A model that read [the design](../silent-nodes.md) listed it. With seed 170101 the check of the promises froze a node for 3.4 s, and its lease was ended after 2.3 s.

## Cause

Promise 346 has a node that stalls lose its actors after half of its lease. At that moment nobody can know whether the stall will end before the lease does.

## Fix

None is possible while that promise stands. What can be avoided is a verdict on a node that is only busy, so we counted those in [the eleventh check](../promises-check.md#the-eleventh-check).
There was none: each verdict fell on a node that the check had frozen or cut off. But no verdict is given on a swamped machine, and most of that check's load ran on one.

## Test

The check's rule `silent-node-is-not-given-up-too-early` wants no rollback within two fifths of the lease.
`TestAStallThatIsShorterThanTheLeaseBringsNoAccusation` is marked, and shows the accusation. It cannot pass while that promise stands.

## Cost

None.
