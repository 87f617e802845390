# STO-7. Reads waited longer and longer for a server whose disk was stuck

## How it showed

Two good copies answered at once, but read 30 took 1.3 s, and read 45 took 6.9 s.

## Cause

A read asked the next server after four times the first one's usual latency. Each read that lost to its hedge added to that latency.

## Fix

The delay is that of the quickest of the copies that are still to be asked. This does not change how long a listing of the objects waits for such a server.

## Test

    go test ./internal/storage/store/replica -run TestReadsKeepGoingRoundAStuckDisk

## Cost

A server that is only busy gets hedged sooner while another copy is quick. A node still has at most 8 hedges in flight. Not measured.
