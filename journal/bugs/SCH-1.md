# SCH-1. A request was delivered without a worker, and then waited for a boot

## How it showed

A model that tested the loading stage found it. A node's only worker booted a guest for 4 s. A request to a sleeping actor had `Torpor-Wait: 500ms`, and got 200 after 4.2 s, where it used to get 503.

## Cause

The stage took it that a time slice would bring a worker, and no slice ends a boot. A request that has been delivered can neither expire nor move.
By reading, a boot could also take the worker of a wake that was loading, as could a request that might have gone to another node. And the turn that ended for a waiter could be a boot's, though another guest would have given way.

## Fix

The scheduler knows which actors boot. Nothing loads without a worker if boots have all of them, or come first in the line. A loading wake keeps its worker from a boot, and from a request that may move. A boot's turn is the last to end.

## Test

    go test ./internal/router ./internal/policy/schedule -run 'CanGetNoWorker|Boots|KeepsItsWorkerFrom'

## Cost

A clone of a warm template counts as a boot until its port accepts. We did not measure what that costs a storm.
