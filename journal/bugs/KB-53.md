# KB-53. A silent node's actors were taken over after 3.6 to 3.9 s

It is also KD-51 and KE-65. The fault was the check's.

## How it showed

The check of the promises, which allows 3.5 s, saw it with seeds 150301 and 160101. With seed 170101, after [DR-12](DR-12.md) was fixed, it took longer still.

## Cause

The rule allows half of a lease for the takeover, and 1 s for a wake. But the round struck its actor a moment after the first boot, before any checkpoint.
So the next node had to start Python again, which takes this guest 0.75 s at best and usually about 1.1 s. These are the two cases of seed 170101, at a load of about 45 on 32 cores:

| fault | the actor was given up after | the guest's start took | the answer came after |
|---|---|---|---|
| cut off | 2.24 s | 3.02 s | 5.32 s |
| frozen | 2.56 s | 2.09 s | 4.70 s |

The first of those guests had taken 4.04 s to start before the fault. The earlier records are gone, but 2.5 s and a usual start add up to their times.

## Fix

The limit is still 3.5 s. The round now also strikes an actor that has a checkpoint, and all of that one's time counts.
For the actor that must boot, the rule counts the start as 0.75 s at most. So its takeover has 2.75 s, which is the most that it ever had.

## Test

    sudo make check-promises CHECK='--rounds silent-nodes-on-a-calm-machine --only silent-node-is-given-up-early'

Judged again, the record above holds. [The journal of the check](../promises-check.md#the-eleventh-check) has the runs of the new round.

## Cost

None.
