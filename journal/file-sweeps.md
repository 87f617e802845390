# Sweeping an actor's files

2027-01-10. Status: in use.

A cold file cost 1 ms, so a guest that read its 20,000 files after a wake took 22 s, against 2 when they were cached.
The node now reads a region of the volume in bulk, once the misses there have cost a third of that. The same request takes 3 s.
The aim was to add twice the disk's time, which is 0.6 to 0.7 s, and it adds 1.0. A wake that reads 50 files gains nothing.

    sudo unshare -n sh -c 'ip link set lo up; journal/file-sweeps/drive.py bin/torpor build/python.tar 1 400 20000 53688 cold:in-order in-order cold:shuffled'

All figures are from four cores of a virtual machine of 32. Its load was 5 at first and 150 at the end, when its host took much of the cores' time.
The disk was shared. Most figures are one run, so trust the counts more than the times. Times are in seconds, unless they say otherwise.

## Where the time went

An actor has 400 MiB of memory, and 1 GiB in 20,000 files. All of it is random.

| one node | f4491082 | fb5f72e0 | now |
|---|---|---|---|
| the guest fills its memory | 3.8 | 3.6, 4.4 | 3.3 |
| it writes its files | 10.1 | 7.4, 9.8 | 6.3 |
| the first pause | 9.1 | 6.1, 8.4, 12.4 | 6.0 |
| it reads its memory, from the store | 1.4 | 1.1, 1.8 | 1.3 |
| **it reads its files** | **24.5** | **21.9, 29.6** | **3.0** |
| the same again, cached | 2.4 | 1.8, 2.4 | 2.1 |
| reads of the volume for the cold files, and MiB fetched | 20,341; 1,617 | 20,310; 1,617 | 754; 1,062 |

| four nodes | f4491082 | fb5f72e0 | now, at loads of 147 and 100 |
|---|---|---|---|
| the first pause | 20.8 | 10.5 | 35.9, 19.6 |
| **it reads its files** | **39.9** | **51.2** | **15.0, 4.6** |
| the same again, cached | 4.3 | 5.0 | 6.4, 3.0 |

Last, at a load of 110, one node ran fb5f72e0 once and then today's code twice. **The first pause and the reading of memory show no gain there, and may be slower.**

| | fb5f72e0 | now |
|---|---|---|
| the first pause | 9.8 | 12.6, 8.6 |
| it reads its memory, at its first wake | 1.6 | 2.4, 2.4 |
| it reads its files, and again | 28.0, and 2.2 | 3.2, and 2.4; 3.3, and 2.3 |
| it reads its files at random, after another pause | not run | 6.1, 4.1 |

A workload had been reported to take 250 to 282 s to make three such actors and read them back, and 192 to 196 s at f4491082.
**We did not find that regression.** The two commits make the same reads and fetch the same bytes, and their runs differ by less than the machine's noise.
Cold files were half to two thirds of the whole in both, and they are 20,000 trips that each wake five threads, so their time follows the host's load.
The one cause that we found in the code is the parity of spilled pages, below. It explains under a second for each actor.

[Neighbours](local-blocks.md) did not help here. A window holds under five of these files, and it stops after 128 MiB.

## The roofline

The disk gives 3 to 4 GB/s to a sweep, so 1,062 MiB take 0.3 s. Each byte is then decrypted, and copied into the sweep's buffer, into a reply, through a socket, and through FUSE into the page cache.
On four cores the sweep costs 4.5 s of processor time, of which the node has 3.1. The guest takes one core for 2 s, so no order of the work could end much before 1.7 s.

## The design

**Which blocks.** Nothing shows a guest's hits in the page cache, so we can go only by its misses. The image is divided into aligned regions of 8 MiB, 16 MiB and so on.
A region is swept once its misses, less three, pay for what is left of it at 3 MiB each. The rule is the same for a folder and for the whole disk, and for any order.
Nothing begins before 64 misses with no gap of 250 ms, since a sweep must first read all of the actor's own inodes. The template's blocks are left out.

**Where they go.** A cache in the node would still leave a trip of 0.2 ms for each file, or 4 s in all. So the sweep opens each file by its handle, and asks the kernel to read it.
It answers those reads from the 2 MiB that it has just loaded, and so passes by the engine's cache of frames. That buffer is the one place where a mistake would give a wrong byte.
It is listed before it is loaded, and each write is noted in it before the kernel hears of its end. `TestASweepNeverBringsBackOldContents` fails without that.

**RAM.** The kernel charges those pages to the node, so they count as the actor's. They may take half of what the node has to spare, 32 MiB at least, and the actor's `--memory` at most.
When they no longer fit, the next region evicts them all. Each opened inode counts as 1,280 bytes until the volume is closed, because nothing else is sure to free it.

| each step by itself | 20,000 files in order | at random | the node's processor time |
|---|---|---|---|
| before | 21.9 | 20.9 | 10.1 |
| regions, loaded as any other pages are | 4.1 | 4.3 | 5.1 |
| and loaded by the path that sweeps memory, with a newer sandbox | 3.0 | not run | 3.2 |

| 100,000 files of 2 KB, with the first of those steps | cold | cached | reads of the volume |
|---|---|---|---|
| read in order | 7.4 | 5.2 | 3,610 |
| read at random | 8.2 | | 1,291 |
| only `lstat` | 2.4 | 0.6 | 1,280 |

We did not run the old code at that size. It had taken 165 s for 200,000.

## What it costs

**A guest that reads a few hundred files at random can lose.** 600 of the 20,000 pay for the whole disk, and gain little from it. The sweep then takes 2.8 s of the node's processor time, against a computed 0.4.
That ends as the history learns the files, provided that swept blocks do not count as used:

| MiB fetched by seven wakes that read the same 600 files | |
|---|---|
| swept blocks count as used | 985, 978, 960, 966, 1,009, 987, 964 |
| **they do not** | 1,039, 727, 464, 604, 200, 386, 62 |

The price is that a fill brings only the files that the guest waited for. An actor with up to 64 MiB of its own files is the exception, unless it is small enough to be swept whole.
A sweep of files does not give way when the node's processors are short.

## Making an actor

A first pause wrote out the guest's files through the spill for 2.25 s, on about one core, and then saved for 3 s, on about two.

| change | gain by itself |
|---|---|
| One half of a window is compressed while the last is added to the packs. After 64 MiB, packs of a local folder are not copied to the disk cache too. | 5.9 and 5.4 s, against 8.4 and 7.4, in turn. We did not time the two apart. |
| The spill's parity no longer holds its lock through each write, or reads pages that were never written. | 698, 822 and 814 MB/s, against 556, 509 and 574 (`BenchmarkSpill`). |

With four nodes the first of these gained nothing: 650 MiB took 5.3 s twice, against 5.7 and 5.3, in turn. Three copies in TLS keep the cores busy.

## Wrong guesses

- We let a burst choose each chunk only once. With `--memory 1GiB` the files did not fit, and a second pass took 21.9 s again. It now takes 5.1 to 5.7.
- Swept reads went past the metric of loaded bytes, and past the history. A test of each noticed. Our first mend of the second was the losing row above.

## What stands in the way

- **A single miss still costs 1.0 ms,** so `full`'s 50 files cost 50 ms. The engine computes for 0.22 ms of that, and the guest for 0.1. The rest is the disk and the waking of five threads.
  Fifty files at random among 20,000 cannot be foreseen, and this kernel has neither ublk nor NBD. Workers that keep their stacks might save 0.07 ms, which we could not have measured.
- **A walk that reads no file is not swept.** For 20,000 files it adds 0.26 s, with 200 to 320 reads.
- **A template's mount is not swept.** Programs read a sparse tenth of it, and a node reads that once. So `bench workspace`, whose project is in its template, is not helped. We did not run it.
- **A tiny file costs about 45 µs of the node's time,** mostly to open its inode and for its own trip through FUSE. The kernel does not merge the reads of different files.
- **Every unsaved byte of a large fill is encrypted twice, and written twice,** since it spills first.
