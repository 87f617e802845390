# PBL-5. A wake changed, or failed to report, what a laptop's suspend does not

## How it showed

A model that tried public bug reports found it. The bytes of `lo` in `/proc/net/dev` fell from 102,972 to 172 in a sleep.

## Cause

A restore makes its network devices anew. By reading, two counters of ICMP came from the new sentry too, the idle ticks of `/proc/stat` counted the sleep,
and `TFD_TIMER_CANCEL_ON_SET` was ignored. That flag is how a program on a laptop learns that wall time has jumped.

## Fix

Patch 0427 mends those. A timerfd is cancelled if wall time has moved by over 10 ms against the monotonic clock, so not in a running E2B sandbox, whose monotonic clock runs on.
sandbox.md lists what cannot be mended: `rdtsc`, the nodes' different wall clocks, and the notices of devices.

## Test

    go test ./test/files -run 'Stories/(counters|notice_of_a_wake)'

## Cost

A program that has asked for that notice runs once at each wake.
