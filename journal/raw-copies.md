# Raw bytes for commands and copies

2027-01-08. Status: in use.

`cp` of a large file took 20 to 30 times as long as `curl` on the host, and a folder 10 times as long as `tar` through `exec`.
The Go client and the guest agent now exchange raw bytes in place of base64 in JSON, the tar is buffered, and unpacking makes fewer system calls.
A folder now takes about as long as `tar`. A large file gained about a third, on a machine too busy for a firm figure, and is still far from `curl`.

    time torpor actor cp FILE_OR_FOLDER work:

## The choice

A copy could have gone through `/files` as one tar, which is raw already. But that needs room for the tar on the guest's disk, and gains `exec` nothing.
So a stream has raw frames if the client asks, and input has a call whose body is the bytes. An old guest agent ignores the header, and gets JSON.

## Figures

Each is one of three runs, in seconds, on one node. The load was 360 to 540 on 32 cores, so only large ratios mean anything.
The new copies into an actor include the wait for their checkpoint, and the old do not.

| build | 64 MiB in | 64 MiB out | 1,000 files in | the same files by `tar` |
|---|---|---|---|---|
| 2e0e3233 | 6.4, 6.8, 7.2 | 4.5, 4.3, 4.5 | 5.9, 5.5, 5.7 | 2.3, 2.2, 1.9 |
| raw bytes, a buffered tar, and a rename of each file | 5.4, 6.3, 4.6 | 2.6, 2.1, 2.6 | 7.2, 6.7, 5.5 | 2.4, 2.1, 2.5 |
| also one descriptor for each folder, and pipes of 1 MiB | 4.0, 4.0, 4.3 | 3.1, 3.7, 4.1 | 1.9, 2.8, 4.3 | 2.6, 1.7, 2.3 |

We guessed that the unbuffered pipe was what made a folder slow. With a buffer, and one rename more for each file, it was no faster.
`os.Root` walks a name's whole path at every call, and system calls are dear in a sandbox. The gain came when the folder's descriptor was kept.

What the wider pipes gain alone was not measured. Input still goes one request of 1 MiB at a time, and output one window at a time.

## Later: large files

A large file that all may read now leaves an actor as a download. Input goes in requests of 4 MiB, where each MiB used to take two requests.
These are the medians of three runs of [copies.sh](backups/copies.sh) at 3d39349d, in seconds, on 32 cores. The copies into the actor wait for their checkpoint.

| copy | `actor cp` | compared with | ratio | target |
|---|---|---|---|---|
| 256 MiB in | 3.21 | `curl` on the host, 0.37 | 8.8 | 3, missed |
| 256 MiB out | 1.29 | the same | 3.5 | 3, missed |
| 5,000 files in | 1.72 | `tar` through `exec`, 1.63 | 1.05 | 1.5 |
| 5,000 files out | 1.30 | `tar` through `exec`, 1.12 | 1.16 | 1.5 |
