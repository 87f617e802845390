# NEW-991. The test of network floods counted some sockets many times

## How it showed

CI failed once in `TestNetworkFloods/full_connections`: the node had "162 MiB in sockets", and may have 128. The three whole runs before had passed it.
The buffers have fixed sizes, which add up to 93 MiB, so either the kernel did not keep them or the count was wrong.

## Cause

The count was wrong. The test summed the rows of `/proc/PID/net/tcp` while the guest was opening connections, and the kernel then gives some rows again.
We ran the case 12 times, and counted both ways. Each run had repeated rows, up to 23 in one reading.

| count | the most in each of 12 runs |
|---|---|
| every row | 86 to 88 MiB in ten runs; 106 and 122 in two |
| each socket once | never over 95 MiB, from which we printed it; 87 was the most that we saw |

A repeated socket with large buffers adds 3 MiB each time, and one with small buffers 0.2. One socket in 16 has large ones, so the failure is rare.

## Fix

The test counts each socket once, by its fullest row. Its limit, its load and its timing are the same. The product has not changed.

## Test

    make test TESTS='-run TestNetworkFloods ./test/attack'

## Cost

None.
