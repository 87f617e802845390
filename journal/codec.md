# Which codec, and how to pass over what will not compress

**The problem.** Every changed page is compressed once, crosses the network three times, and is decoded on
the wake path. One pair of real machines gave us 75 MB/s, so bytes may cost more than CPU does.

Our early experiments, on a Node heap (ratio, encode, decode in MB/s a core): zstd fastest 6.4, 356, 1,145;
minlz 4.4, 831, 1,715; lz4 3.9, 619, 2,934. For checksums: sha256 1,416; blake3 2,279; xxh3 10,627.

## Measured again
`codec/heaps.sh` dumps the pages of a Node process with 400,000 small objects (100 MiB) and of a Python one
that has parsed its standard library (151 MiB), and takes 128 MiB of a Debian tree. `codec/main.go` measures
them, in frames of 64 KiB unless it says otherwise. The machine was very busy; each rate is the best of five.

| ratio, encode, decode | Node heap | Python heap | files | random (encode) |
|---|---|---|---|---|
| **zstd fastest** | 4.4, 246, 854 | 7.1, 267, 1089 | 2.3, 154, 808 | 6978 |
| the same, 16 KiB | 4.3, 226, 868 | 6.7, 236, 640 | 2.2, 153, 618 | 5063 |
| the same, 4 KiB | 4.0, 170, 602 | 5.7, 123, 416 | 2.0, 137, 447 | 2133 |
| zstd default | 4.4, 195, 1000 | 7.3, 317, 1093 | 2.5, 138, 818 | 1549 |
| s2 | 2.6, 877, 1704 | 4.2, 672, 1348 | 1.8, 589, 1395 | 5056 |
| minlz fastest | 2.9, 1017, 2121 | 4.7, 715, 1411 | 1.8, 629, 1457 | 7022 |
| lz4 | 2.6, 576, 2924 | 4.0, 589, 2501 | 1.8, 298, 2667 | 2153 |

## The choice: zstd fastest
Worked out from the table, for a Node guest that reads 20 MiB and rewrites 4:

| | zstd | minlz |
|---|---|---|
| time on a 75 MB/s link to wake | 64 ms | 96 ms |
| CPU to decode and to encode, spread over cores | 25 + 17 ms | 10 + 4 ms |
| stored, each of three copies | 0.9 MiB | 1.4 MiB |

zstd spends 28 ms of CPU a cycle, where the sandbox spends about 300, to save a third of the bytes in the
store, in the caches and on the wire. If wakes turn out to be local and bound by CPU, minlz is
the one to try. Each frame names its codec, so adding one leaves old checkpoints readable.

## Pages that will not compress
The engine counts the different values among 256 bytes of each page. Random bytes have about 162.
Such a page is stored raw, in a frame of its own. The probe ran at 3,400 to 7,900 MB/s. It passed over all
the random pages, 0.8% of the files and next to none of the heaps, and lost 22 KiB in 379 MiB.

## Wrong guesses
- I wrote the probe to save CPU. It saves almost none: zstd gives up on random data at 7 GB/s. It stays
  because it works by the page, so random pages do not end up inside a compressed frame that must be fetched whole.
- I expected small frames to compress far worse. 16 KiB loses only 2 to 6%, and would fetch a quarter as much
  for a lone fault. It would also make the index of compressible data four times larger. We kept 64 KiB and
  have not measured the two against each other on a real guest.
