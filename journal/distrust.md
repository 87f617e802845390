# Attacking our own sandbox

2027-01-04. Status: a record of a review. Its fixes and tests are in use.

We had said that the sandbox is not trusted, but had never attacked the node from the sandbox's side.
So our tests now take over a real sentry (gVisor's kernel process) with ptrace, import hostile images, and try every port as a stranger.
Eleven attacks worked, and each is now stopped or bounded. The worst changed the host's `/dev/null`. Fuzzing found nothing more.

    go test ./test/distrust
    make fuzz

## The problem

The pager's comment said "the sandbox is not trusted", and nothing had tested that from the sandbox's side.
We assumed three attackers: a guest that has taken over its sentry, a hostile image, and a stranger on the network or on the machine.
Figures are from a shared machine of 32 cores, with a load of 50 to 80.

## How a test can act as a sentry that is taken over

| option | verdict |
|---|---|
| a fake sentry that speaks the protocol | It is good for fuzzing, and we use it for that. It says nothing of what a real sentry can reach. |
| a build of gVisor with a back door | It needs a second build at each `make test`, and is no longer the program that we ship. |
| **ptrace: make the real sentry's own thread run our system calls** | It takes 110 lines. The calls meet the sentry's real filter, capabilities, root and descriptors. |

## What gave way

We found all of these by reading, and then showed each with a test that fails without the fix.

| attack | before | now |
|---|---|---|
| A sentry calls `fchmod` or `fchownat` on its stdin | It changed **the host's `/dev/null`**, as root, which is enough to break every other user's programs. | The device is opened through a read-only mount of its own. |
| A sentry says that it is frozen, runs on, and touches holes in its memory | The pager makes those pages, so they are charged to the node, and the node does not watch a guest's size during a freeze. A guest of 64 MiB got 590, which was all that it asked for. | The pager measures the memory file after each 4 MiB that it makes. |
| A sentry never answers a thaw | Deleting the actor did not free its worker, and the node could not stop. | A thaw ends with its incarnation, as a freeze already did. |
| A sentry never answers any other call | The worker was held until somebody deleted the actor. | The sentry is killed after an hour. |
| A sentry leaves its saved state as one big hole | 5 bytes cost the node 200 MiB, and could cost the template's `--memory`. | A state with holes is refused. |
| A sentry moves its pages about between saves | The pager's table never shrank. It had 64,064 blocks for 21 pages, after 50 saves. | Each save prunes the table, which then has 1,344 blocks. |
| A guest has the node read its data as an ext4 extent tree | Reading ahead looks at a live disk, whose blocks a guest can reuse. Overlapping extents made 256 blocks into 150,283. | Each block is planned once. |
| A tar has many folders with long ACLs | The node kept 1 MB for each folder, until the end of the import. | The node keeps at most 256 MiB in all. |
| A tar has a huge sparse file | One header had the node scan terabytes of zeros. | The scan is limited to the disk's size and 64 GiB. |
| An image has very deep paths | Each path made the importer keep 2,000 folders, with no limit. | A path may have 4,096 bytes, and the importer keeps at most 1 GiB in all. |
| A user swaps a subfolder for a link during `--rootfs` | The importer read files from outside the folder. | The importer opens files through `os.Root`. |

We also found smaller faults. The volume server inherited the node's environment, with any S3 credentials. The FUSE relay believed any length that its server sent.
And `torpor up` listened, without ever accepting, on the sockets with which it claims ports. Our test waited on one of those for four minutes.

**For `/dev/null`** we first thought of giving the guest a closed pipe. But programs such as `rg` read their stdin if it is a pipe, and
search the folder if it is not. A mount for each sandbox would add to every start, so the pool of sandboxes shares one.

**For a sentry that does not answer,** a plain timeout would roll an actor back because the store was down, and a freeze may rightly wait for ever for the store.
So the hour's minutes count only while no load, save or stalled disk read is open. They are counted as a timer's ticks, so a node that was itself stopped blames no sentry.
An hour is long, but a guest may hold its worker that long simply by asking.

## What held

- **Paths.** From each of the sentry's descriptors we tried `..`, absolute paths, and links of its own making. The unpacker's `RESOLVE_IN_ROOT` held too.
- **Ports.** Three nodes listen on 36 sockets, 8 of them Unix sockets that SeaweedFS leaves in `/tmp`. All but the 3 ports for clients demand one of the cluster's certificates.
  We expected a hole: SeaweedFS's master can serve plain HTTP on localhost beside TLS. It does so only without `-ip.bind`, and only off loopback, so the test runs with `--netns`.
- **Signed requests to the store.** SeaweedFS can check a JWT on each read and write. It would come from the same secret as the certificate, and cost each read a signature, so we left it off.
- **One actor's data left for the next.** Our buffer pools are not cleared, so a guest's disk is clean only because of one `clear` in `Space.ReadAt`. Without it, the test finds the last actor's marker in the next actor's free blocks.
- **Secrets** were in no log, argument or readable file, even with a umask of 0.

## Fuzzing

Each fuzz test ran for four minutes on one core. The two that mount a real volume ran for four more minutes on three cores. None found anything that reading had not.

| fuzz test | what it feeds with random input | runs |
|---|---|---|
| `FuzzSentry` | the pager's sockets, bitmaps, memory file and faults | 136,473 |
| `FuzzReply` | the control socket, with files attached | 209,846 |
| `FuzzKernelState` | the saved state | 907,398 |
| `FuzzFileCalls` | system calls on a real volume, with cuts and `e2fsck` | 5,277 |
| `FuzzTrimmer`, `FuzzPlan` | any bytes as an image | 817,903 and 21,701 |
| `FuzzRequests` | the volume server | 865,064 |
| `FuzzHostileTar`, `FuzzLayers` | a tar on a real volume; an image's layers | 24,565 and 59,459 |

## Our own mistakes

- Taking each defence out showed two tests that could not fail. One wrote pages of zeros, which are never saved. In the other, all pages had been prefetched, so the pager made none, and it was the cgroup that killed the guest.
- `os.OpenRoot` on a FIFO waits for ever. An old test caught that.

## govulncheck

govulncheck reads our source, because our binaries are stripped, and name patched copies in place of modules. Torpor is checked by symbol, in 4 s and 1 GB.
Checking SeaweedFS by symbol took 3.5 GB, against 72 MB by package, so SeaweedFS and gVisor are checked by package. A finding does not fail `make test`,
since the database changes without us. **The check has only ever run against a made-up database,** because our machines could not reach the real one.
