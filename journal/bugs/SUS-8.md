# SUS-8. An answer that was written under TCP_CORK in two parts never ended

## How it showed

A model that tested the suspected bugs found it. The guest wrote, waited 500 ms, wrote again and closed, and its client had no whole answer after 90 s.

## Cause

The cork's timer was armed only once, since its flag stayed set when it expired. A shutdown did not pull the cork either.

## Fix

Patch 0683 clears the flag at an expiry and at an uncork, and holds nothing back after a shutdown.

## Test

    go test ./test -run KernelStories/corked_parts_are_sent

It failed without the fix.

## Cost

None.
