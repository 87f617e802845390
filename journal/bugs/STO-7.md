# STO-7. Reads waited longer and longer for a server whose disk was stuck

## How it showed

Two good copies answered at once, but read 30 took 1.3 s, and read 45 took 6.9 s.

## Cause

A read asked the next server after four times the first one's usual latency. Each read that lost to its hedge added to that latency.

## Fix

The delay is that of the quickest of the copies that are still to be asked. A listing of the objects leaves its last server behind after about 2 s more, if it can do without that one.

## Test

    go test ./internal/storage/store/replica -run 'TestReadsKeepGoingRoundAStuckDisk|TestAListingGoesRoundAStuckDisk'

## Cost

A server that is only busy gets hedged sooner while another copy is quick. A node still has at most 8 hedges in flight. Not measured.

## Review

Reads held, but a listing still waited a minute for the stuck server. A check against the catalog has 20 s, so by reading no node could have taken over as the catalog's writer, and every answer waits for that writer.
The listing now goes round the server, and its test fails without that. On a real cluster with one disk frozen, all three nodes were killed, and were ready again in 12 s.

A listing leaves only one server behind for being slow, so that a server with an empty disk cannot outrun both of the other holders. So it still waits if two disks are stuck at once.
A deletion of a pack also waits its minute for a stuck server, which delays the collector.
