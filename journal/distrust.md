# Attacking our own sandbox

The pager's comment said "the sandbox is not trusted", and nothing had tested that from the sandbox's side.
We assumed a guest that has taken over its sentry, a hostile image, and a stranger on the network or on the machine.
Figures are from a shared machine of 32 cores, with a load of 50 to 80.

## How to be a sentry that is taken over

| option | |
|---|---|
| a fake sentry that speaks the protocol | Good for fuzzing, and we use it so. It says nothing of what a real one can reach. |
| a build of gVisor with a back door | A second build at each `make test`, and no longer the program that we ship. |
| **ptrace: make the real sentry's own thread run our system calls** | 110 lines. The calls meet its real filter, capabilities, root and descriptors. |

## What gave way

All were found by reading, and then shown by a test that fails without the fix.

| attack | before | now |
|---|---|---|
| `fchmod` or `fchownat` on its stdin | It changed **the host's `/dev/null`**, as root: enough to break every other user's programs. | The device is opened through a read-only mount of its own. |
| say "frozen", run on, and touch holes | The pager makes those pages, so they are charged to the node, and the watcher rests during a freeze. A guest of 64 MiB got 590, which was all that it asked for. | The pager measures the file after each 4 MiB that it makes. |
| never answer a thaw | Deleting the actor did not free its worker, and the node could not stop. | A thaw ends with its incarnation, as a freeze did. |
| never answer anything else | The worker was held until somebody deleted the actor. | It is killed after an hour. |
| leave its saved state as one big hole | 5 bytes cost the node 200 MiB, and could cost the template's `--memory`. | A state with holes is refused. |
| move its pages about between saves | The pager's table never shrank: 64,064 blocks for 21 pages, after 50 saves. | Each save prunes it: 1,344. |
| have its data read as an extent tree | Reading ahead looks at a live disk, whose blocks a guest can reuse. Overlapping extents made 256 blocks into 150,283. | Each block is planned once. |
| a tar of folders with long ACLs | The node kept 1 MB for each, until the end. | 256 MiB in all. |
| a sparse tar | One header had the node scan terabytes of zeros. | The disk's size and 64 GiB. |
| an image of deep names | Each made the importer keep 2,000 folders, with no limit. | Paths of 4,096 bytes, and 1 GiB in all. |
| swap a subfolder for a link during `--rootfs` | The importer read files from outside the folder. | It opens them through `os.Root`. |

Smaller: the volume server inherited the node's environment, with any S3 credentials. The relay believed any length that its server sent.
And `torpor up` listened, without ever accepting, on the sockets with which it claims ports: our test waited on one for four minutes.

**For `/dev/null`** we first thought of giving the guest a closed pipe. But programs such as `rg` read their stdin if it is a pipe, and
search the folder if it is not. A mount for each sandbox would add to every start, so there is one for the pool.

**For silence,** a plain timeout would roll an actor back because the store was down, and a freeze may rightly wait for ever on that.
So minutes count only while no load, save or stalled disk read is open. They are ticks, so a node that was stopped blames nobody.
An hour is long, but a guest may hold its worker that long by asking.

## What held

- **Paths.** From each of the sentry's descriptors we tried `..`, absolute paths, and links of its own making. The unpacker's `RESOLVE_IN_ROOT` held too.
- **Ports.** Three nodes listen on 36 sockets, 8 of them Unix sockets that SeaweedFS leaves in `/tmp`. All but the 3 front doors demand a member's certificate.
  We expected a hole: SeaweedFS's master can serve plain HTTP on localhost beside TLS. It does so only without `-ip.bind`, and only off loopback, so the test runs with `--netns`.
- **Signed requests to the store.** SeaweedFS can check a JWT on each read and write. It would come from the same secret as the certificate, and cost each read a signature, so we left it off.
- **Residue.** Our buffer pools are not cleared, so a guest's disk is clean only because of one `clear` in `Space.ReadAt`. Without it, the test finds the last actor's word in the next one's free blocks.
- **Secrets** were in no log, argument or readable file, even with a umask of 0.

## Fuzzing

Each ran for four minutes on one core, and the two that mount a real volume for four more on three. None found anything that reading had not.

| target | plays | runs |
|---|---|---|
| `FuzzSentry` | the pager's sockets, bitmaps, memory file and faults | 136,473 |
| `FuzzReply` | the control socket, with files attached | 209,846 |
| `FuzzKernelState` | the saved state | 907,398 |
| `FuzzFileCalls` | system calls on a real volume, with cuts and `e2fsck` | 5,277 |
| `FuzzTrimmer`, `FuzzPlan` | any bytes as an image | 817,903 and 21,701 |
| `FuzzRequests` | the volume server | 865,064 |
| `FuzzHostileTar`, `FuzzLayers` | a tar on a real volume; an image's layers | 24,565 and 59,459 |

## Our own mistakes

- Taking each defence out showed two tests that could not fail. One wrote pages of zeros, which are never saved. In the other all pages had been prefetched, so the pager made none, and the cgroup did the killing.
- `os.OpenRoot` on a FIFO waits for ever. An old test caught that.

## govulncheck

It reads source, because our binaries are stripped, and name patched copies in place of modules. Torpor is checked by symbol, in 4 s and 1 GB.
Loading SeaweedFS for that took 3.5 GB, against 72 MB by package, so it and gVisor go by package. A finding does not fail `make test`,
since the database changes without us. **It has only ever met a made-up database:** the real one could not be reached from here.
