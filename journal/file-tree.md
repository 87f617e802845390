# Where an actor's files live

2027-01-04. Status: in use. A template's unchanged files are now also [shared on each node](shared-files.md).

An actor has tens of thousands of files, but a wake must cost only what it touches, and every detail of each file must come back.
So the files are an ext4 image, which the host mounts through FUSE and a loop device, and which is checkpointed by the page, as memory is.
Attaching an image takes 2.7 ms, and getting it ready for a checkpoint after one edit takes 2.5 ms.

    go test ./internal/sandbox/volume -bench .

## The problem

A coding agent has a gigabyte in tens of thousands of files, and touches fifty of them in a request. A wake
must cost what it touches, and a sleep what it changed. And everything must come back: inode numbers,
hard links, shared mappings, files that are deleted but open.

## The options

These times are from [our early experiments](early-experiments.md), on 62,222 files and 816 MB, in seconds:

| | native | ext4 image over FUSE | file-level FUSE, untuned | ext4 image, inside gVisor |
|---|---|---|---|---|
| `tar x` | 1.4 | 1.5, and 1.5 to flush | 36 | 6.7 |
| `git status`, warm | 0.11 | 0.13 | 1.7 | 0.5 to 0.7 |
| `git status`, fresh mount | 0.33 | 0.29 | 2.7 | 1.4 |

- **overlayfs** copied 200 MB for a 2-byte append, and broke hard links and shared mappings.
- **gVisor's own tmpfs** makes each cycle pay for every file: with 50,000 of them a save took 307 ms, against 20.
- **xfs and btrfs** images did 160 cycles a second with 16 at once. ext4 did 511.
- An edit dirties 100 KB when tracked at 4 KiB, and 448 KB at 64 KiB.

So the tree is an ext4 image, and the checkpoint engine sees only pages, as it does for memory.

To *settle* a volume is to flush its file system and discard its deleted blocks, so that a checkpoint can be taken.
The figures below are from a 32-core machine that other work kept busy, with the image in RAM. Trust the counts more than the times.

| at a load of about 6 | |
|---|---|
| attach | 2.7 ms |
| settle, after one edit | 2.5 ms |
| close | 0.06 ms |
| cycles a second, with 32 volumes at once | 1,470 |
| an attach and a settle, with no work between | 8 reads of 96 KiB in all, 4 KiB written |
| a cold read | 0.23 ms for 4 KiB; 600 MB/s in sequence |

`go test ./internal/sandbox/volume -bench .` repeats the times. Building an image of a 300 MB Debian takes 1.2 s, for a disk of 4 GiB or of 64.

## A server that holds nothing

A process that both serves and uses a FUSE mount deadlocked in three ways in [our early experiments](early-experiments.md), so the FUSE server is a
process of its own. In the prototype that server also held the images. Now it only passes requests to the node, where
the caches are. That is one more hop, and in return there is one cache, and one place to take a checkpoint.

Each volume has its own socket between the server and the node, and that choice did more than we expected:

- **Closing the socket is the detach.** The server then fails reads and drops writes by itself. The prototype reused slots, so it had to
  wait until the old file system was gone, or that file system would have written into the next actor's image. Now nothing is reused, and the unmount runs in the background.
- **It removes a deadlock at fork.** A child holds copies of our descriptors until it execs, and may be the last to close a mount. If
  closing needed the node, while the node's garbage collector waited for the forking thread, both would hang. With the socket closed, the mount needs only the server.
- A volume whose store has stalled holds up no other.

We did not build shared memory between the two. It would save a copy of each block, but a stalled volume could use up a shared pool of buffers,
and 600 MB/s for one reader is already more than the network gives.

## When the node is killed

A node that is killed while a thread waits in `mount` or `syncfs` cannot finish dying. That thread waits for the
server, the server waits for the node, and the node's sockets stay open until its last thread is gone. The
parent-death signal breaks that cycle, because it comes when the one thread that started the server exits.
`TestAKilledNodeLeavesNothing` kills a node at each of the 42 I/Os of a volume's life. Without the signal it hangs at the seventh.

The signal leaves a gap. If that thread is the last to exit, it closes the node's descriptors before it sends the
signal, and closing one can need I/O. We first thought to give the thread an empty descriptor table, but Go's scheduler may write to its
own eventfd from any thread. So the server also waits on a POSIX lock, which the kernel drops before it releases any file.
This is reasoned from how Linux exits. We have no test that forces that order.

## Finding the deleted blocks

[Our early experiments](early-experiments.md) used `FITRIM`, and took 8 ms to settle. The trouble is that a new mount does not know what the last one trimmed, and each wake is a
new mount. So `FITRIM` discards every free run again, one round trip at a time. Here is the first settle after one edit, on a
Debian with 2,000 one-block holes, at a load of over 200:

| | 4 GiB disk | 64 GiB disk | frees small files |
|---|---|---|---|
| `FITRIM`, runs of 64 KiB and up | 79 discards, 2 reads, 81 ms | 537 discards, 38 reads, 834 ms | no |
| `FITRIM`, all runs | 2,063 discards, 2 reads, 495 ms | 2,506 discards, 38 reads, 1,247 ms | yes |
| **watching the bitmaps** | 2 discards, 0 reads, 3.3 ms | 2 discards, 0 reads, 2.4 ms | yes |

The cost of `FITRIM` follows the size of the disk, which is what we set out to avoid. The `discard` mount option follows the deletions, but works in
the background with no way to wait for it, so a checkpoint would miss some for good. We did not try it.

All of ext4's I/O already passes through us. So `trim.go` notes the block bitmaps as they are read and written, and
discards what was in use and now is free. The danger is to discard a block that has just been given to a new file. Sparing the blocks written since
the journal's flush began rules that out. With that line taken out, `TestSettleDiscardsNothingThatIsBeingWritten` read back wrong bytes within two seconds.
The rule also means that a volume can be settled while its guest runs, which shortens the stop that follows.

## Making the image

`mke2fs -d` takes no tar in Debian 12, and unpacking a stranger's tar on the host first is the risk we wanted to avoid. We mount an empty image and unpack
into it with `openat2(RESOLVE_IN_ROOT)`, so the kernel confines every path. It also indexes the folders, for which the prototype needed `e2fsck -D`.

There is an inode for every block. The inode tables are 6% of the disk, and are not stored until they are used. We wrongly guessed that `-i 4096` was
enough. On a disk of 1 GiB and 8 KiB, mke2fs dropped the short last group and then shrank all the others, which `trim.go` refused. We now give mke2fs the count of inodes.

## What the sandbox forgets

gVisor keeps its own copy of a file's metadata, and drops it at a save. Wherever that copy differed from the volume, a file changed in its sleep: access times,
link counts, the size of a folder, even a name after a rename onto a hard link. So our rule is that the volume is the truth, and the tests compare
every field of `stat` across every sleep. third_party/gvisor/README.md lists the patches.

- **A deleted folder in use.** A deleted file that is in use is linked into a hidden folder, and we first meant to move such a folder there too. But a rename does not check that a folder
  is empty, and a check of our own would race. Such a folder has nothing but its metadata, so it now lives in the sandbox alone. gVisor's way, to make
  it again at each wake, needs free space, and so could keep a full actor asleep for good.
- **Holes.** ext4 counts a file's extent tree only once it is written, so `st_blocks` would have risen at a checkpoint. `stat` flushes a sparse file first.
- **Attributes of symlinks** were a smaller gap than we thought. Our first test passed without the patch, because gVisor already turns most of those errors into
  "none". Only `security.*` was wrong. We found out by taking out each patch in turn.
- **A waiting `open` of a FIFO** failed with `EINTR` at each save. Our test passed a dozen times first, because the save usually came before `cat` had
  got that far. It now waits until the process is blocked.
- **`fsync`** bought nothing, since only a checkpoint is durable. A log of 5,000 bytes, synced line by line, cost 16.5 MB of writes. So the sandbox skips `fsync`.

The page cache of a volume counts against its sandbox, and we feared that a large write would run it out of memory. With version 1 cgroups, a guest
with a 150 MiB heap and a limit of 417 MiB on the host wrote 2 GB and read 1.5 GB back. We had not tried version 2 then. [cgroup2](cgroup2.md) says what has run on it since.
