# KD-16. A watcher with a throttle missed an edit if its actor had slept since the last

## How it showed

A model that read the journal suspected it, and another showed it. Of two edits 3 s apart, with a pause between them, a watcher with a throttle of 300 ms saw one.

## Cause

The monotonic clock stands still in sleep, so to the guest the edits were 40 ms apart. [Near timers](../near-timers.md) run out before a freeze, but this throttle sets none.

## Fix

A guest stays awake until 500 ms after inotify last had an event. It is stopped meanwhile, and holds no worker. Patch 0411 tells the node of that time.

The report proposed to let the clock leap at a wake, which would break the promise that it stands still. Under that promise, no fix covers every throttle:
one of over 500 ms still drops such an edit, as it would on a laptop that is shut just after the first.

## Test

    go test ./test/durable -run TestAWatcherSeesAnEditAfterASleep

## Cost

A pause that follows an edit to a watched file takes up to 500 ms longer, and the guest keeps its RAM for as long. Any other costs one more call to the sentry.

## What is left

`TestALongThrottleStandsStillDuringASleep` shows it on a real cluster. A second reading found only longer waits, which move the bound and delay every pause after an edit. It is F5 of the failure model.
