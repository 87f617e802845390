# NEW-159. A sleep broke connections that iptables had redirected

## How it showed

The audit's inventory called it G6. In a network namespace of the guest's own, a connection that a `REDIRECT` rule had translated carried nothing after a wake.

## Cause

A restore made the rules again, with an empty table of tracked connections.

## Fix

Patch 0190 saves that table.

Connections in TIME-WAIT are still forgotten, on purpose. That only frees their ports sooner, as Linux does when it has many,
and no old segment can arrive after a restore. Patch 0002 drops them so that checkpoints do not grow with each request.

## Test

    go test ./test -run TestKernelStories/redirected_connection

## Cost

A checkpoint grows with each tracked connection. The time was not measured.

## Review

It held. The story now also sleeps with the connection half closed. In a probe that was not kept, a guest of 256 MiB tracked 30,000 more UDP flows before each wake.
It was saved and woken six times, with 180,000 at the last, and no save failed. Then its process was killed with `SIGKILL`, as the OOM killer does.
