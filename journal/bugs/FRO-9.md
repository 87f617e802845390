# FRO-9. Through a front, the answer of a slow but steady reader was broken off

## How it showed

A model that tested fronts and proxies found it. An answer of 40 MiB ended after 11 MB, for a client that read 5 KiB a second.

## Cause

The front's buffers grew to megabytes, and the kernel moves bytes on only when a good part of one is free. So the router saw nothing taken for a minute.

## Fix

The front keeps at most 64 KiB unsent for a client, and bounds the receive buffer of a link to 64 KiB.
With 512 KiB, readers of 5 and 6 KiB a second were still broken off. The test passes with either, so only the tester's readers, which take two minutes, showed that.
The first try set the former on the listening socket, which missed connections that were queued already.

## Test

    go test ./internal/front -run TestAFrontReadsLittleAheadOfItsClient

## Cost

One answer comes from a cell at no more than about 100 KiB for each round trip: 100 MB a second at 1 ms, and 2 MB at 50 ms. That is by calculation, and was not measured.
