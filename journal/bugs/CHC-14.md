# CHC-14. A test cut a node off while its sleeper was still being saved

## How it showed

`TestSleepersAreServedThroughAPartialCut/node-stores/both` failed in a whole run of the suite. The actor that the node held never answered, and the node logged that its second save kept failing.

## Cause

The scene has two saved actors, and the test waited only until this one was asleep. But a guest runs on after its durable answer's cut, and so is saved again as it falls asleep.
Polled every 5 ms, its epoch and checkpoint were 1 and 1, then 2 and 1, and then 2 and 2, all while it was asleep. By the log's times, the cut struck that save.
A node that is cut off from the store keeps an actor that has unsaved work, [by design](../partial-cuts.md).

## Fix

The test was wrong. It now waits for the second checkpoint, or for 10 s if the guest had nothing more to save. Its cuts, limits and checks are unchanged.

Such an actor has no acknowledged work unsaved, so its node could give it up. That is not built, and its requests wait until the cut ends: see [EAS-5](EAS-5.md).

The wait has since become `rig.AwaitSettled`, for any scene that needs an actor at rest.

## Test

    go test ./test -run TestSleepersAreServedThroughAPartialCut

## Cost

None to the product.

## Review

A second reader found the old test wrong, and the new one as strict. It could still fail if a stall delays the start of that save by over 10 s.
