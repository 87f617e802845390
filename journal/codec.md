# Which codec, and how to pass over what will not compress

2027-01-04. Status: in use for packs. The images of [compressed and parked guests](parking.md) came later, and use s2.

Every changed page is compressed once, stored three times, and decoded while a request waits.
We chose zstd at its fastest level, in frames of 64 KiB. Pages that look random are stored raw.
That costs 28 ms more CPU time in a cycle than minlz, and saves a third of the bytes.

    cd journal/codec && ./heaps.sh ROOTFS_DIR && go run . node-heap python-heap files noise

## The problem

Every changed page is compressed once, crosses the network three times, and is decoded during
a wake. One pair of real machines carried only 75 MB/s, so bytes may cost more than CPU time does.

[Our early experiments](early-experiments.md) measured the ratio, and the rates of encoding and decoding in MB/s on one core, on a Node.js heap. zstd fastest gave 6.4, 356 and 1,145.
minlz gave 4.4, 831 and 1,715, and lz4 gave 3.9, 619 and 2,934. Among the checksums, sha256 ran at 1,416, blake3 at 2,279, and xxh3 at 10,627.

## Measured again
`codec/heaps.sh` dumps the pages of a Node process with 400,000 small objects (100 MiB) and of a Python one
that has parsed its standard library (151 MiB), and takes 128 MiB of a Debian tree. `codec/main.go` measures
them, in frames of 64 KiB unless a row says otherwise. Each cell has the ratio, and then the rates of encoding and decoding in MB/s. The machine was very busy, so each rate is the best of five.

| codec | Node heap | Python heap | files | random bytes (encoding only) |
|---|---|---|---|---|
| **zstd fastest** | 4.4, 246, 854 | 7.1, 267, 1089 | 2.3, 154, 808 | 6978 |
| zstd fastest, 16 KiB frames | 4.3, 226, 868 | 6.7, 236, 640 | 2.2, 153, 618 | 5063 |
| zstd fastest, 4 KiB frames | 4.0, 170, 602 | 5.7, 123, 416 | 2.0, 137, 447 | 2133 |
| zstd default | 4.4, 195, 1000 | 7.3, 317, 1093 | 2.5, 138, 818 | 1549 |
| s2 | 2.6, 877, 1704 | 4.2, 672, 1348 | 1.8, 589, 1395 | 5056 |
| minlz fastest | 2.9, 1017, 2121 | 4.7, 715, 1411 | 1.8, 629, 1457 | 7022 |
| lz4 | 2.6, 576, 2924 | 4.0, 589, 2501 | 1.8, 298, 2667 | 2153 |

## The choice: zstd fastest
We worked these figures out from the table, for a Node.js guest that reads 20 MiB and rewrites 4:

| | zstd | minlz |
|---|---|---|
| time on a 75 MB/s link to wake | 64 ms | 96 ms |
| CPU to decode and to encode, spread over cores | 25 + 17 ms | 10 + 4 ms |
| stored, each of three copies | 0.9 MiB | 1.4 MiB |

zstd spends 28 ms more CPU time in a cycle, where the sandbox spends about 300. It saves a third of the bytes in the
store, in the caches and on the network. If wakes turn out to be local and bound by CPU, minlz is
the one to try. Each frame names its codec, so adding one leaves old checkpoints readable.

## Pages that will not compress
The checkpoint engine probes each page by counting the different values among 256 of its bytes. Random bytes have about 162.
A page that looks random is stored raw, in a frame of its own. The probe ran at 3,400 to 7,900 MB/s. It passed over all
the random pages, 0.8% of the files and next to none of the heaps, and lost 22 KiB in 379 MiB.

## Wrong guesses
- We wrote the probe to save CPU time. It saves almost none, because zstd gives up on random data at 7 GB/s. It stays
  because it works by the page, so random pages do not end up inside a compressed frame that must be fetched whole.
- We expected small frames to compress far worse. 16 KiB loses only 2 to 6%, and would fetch a quarter as much
  for a lone fault. It would also make the index of compressible data four times larger. We kept 64 KiB and
  have not measured the two against each other on a real guest.
