# NEW-522. A wake can add tens of milliseconds to an idle process's processor time

This bug is open.

## How it showed

It was the one difference in [a whole run of `make suites`](../suites.md#the-whole-run-on-patches-up-to-0215), at a load of about 150. CPython's `test_process_time`
allows a sleep of 100 ms less than 20 ms of processor time, and was charged 40 ms. A probe then made 80 such sleeps. Through 8 moves, three were charged 20 to 30 ms. With no moves, none was.

## Cause

It is not proved. gVisor counts processor time in ticks of 10 ms, for each task that is not blocked, and a woken task has its memory to map again.
We suspected that waits for the store are counted, but a load of pages that we stalled for 3 s was not charged even half of that.

## Fix

None has been tried. By reading, `runCPUClockTicker` charges a whole tick to each task in a running state. A thread that waits in the host, for a page or for a processor, is in one too.
A fix would charge the processor time that the host has counted. That changes every processor clock and timer of a guest, so it needs a whole run of the suites.

## Test

    KNOWN_BUGS=fail go test ./test -run TestAWakeIsNotCountedAsProcessorTime

It repeats the probe through 20 wakes, and depends on timing. The test itself has not been run yet.

## Cost

None.
