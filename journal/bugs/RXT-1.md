# RXT-1. Two tests of repair could fail on a swamped machine

## How it showed

`TestABusyServerFreesPacksWithoutAVacuum` failed once, at a load of 380 on 32 cores, for a model that worked on the store. So did `TestReplaceEveryServerUnderLoad`. The suite starts no test on so busy a machine.

## Cause

The first deleted packs inside `Eventually`, which rests for twice as long as each try took. If a try took over 300 ms, the server rightly counted as quiet, and vacuumed the holes that the test waited for.
A model that reviewed the store added 500 ms to each try, and the test failed.

The second runs out of processors. Its load and its surveys come at a fixed rate, and repair has what is left. Under the race detector, repair's own reviews had 3% of the samples of a profile, and the surveys 15%.
It failed twice of twice on two cores that it shared with other work, at loads of 85 and 150. In the second run it had 0.7 of a core, servers fell silent 418 times, and 16 packs were left.

## Fix

The first test now makes its put and its deletion at the start of each of the vacuum's checks, so no check finds the server quiet. Its sizes, its limit and its assertion are the same.
It runs that one loop, where it ran all of repair on three nodes. `TestVacuumGivesSpaceBack` still shows that repair starts the loop.

The second test is unchanged. The queue now has it claim four cores in place of 1.8, which doubles its weight when they are scarce. By hand, on less than one core, it can still fail.

## Test

    go test ./internal/storage/store/repair -run TestABusyServerFreesPacksWithoutAVacuum

It passes with a second added to each deletion, and fails if a busy server's holes count as garbage.

## Cost

The suite keeps two more cores for half a minute.

## Review

A model that wrote neither change read both. The first test is as strict: it fails if the server punches no holes, and if a busy server's holes count as garbage. It passed 8 times of 8 on two cores.
The second keeps its limit, load and assertions, and the queue's claim changes only its share of the machine. That makes a chance failure rarer, and makes repair no faster on less than a core.
