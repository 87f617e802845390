# Which sandbox, and how to drive it

2027-01-04. Status: in use, except for the way to limit memory, which [out-of-memory](out-of-memory.md) replaced.

We needed a sandbox for untrusted code that can be saved and restored in well under 500 ms.
We chose gVisor, with a pager of our own, over CRIU. CRIU was faster, but its guest calls the host's kernel directly and can make itself impossible to save.
The price is a set of patches to keep, slower system calls, and checkpoints that only their own build can restore.

    go run journal/pager/wake.go -dir DIR    # its first lines say what DIR must hold

That times gVisor with today's pager. [criu/](criu) has the CRIU prototype. The comparison as a whole was an early experiment, and no one
command repeats it.

## The problem

An actor runs code that we cannot trust, and must be saved and restored whole in well under
500 ms, 600 times a second. A wake must cost what the actor touches, and not its size.

## gVisor or CRIU

These figures are from [our early experiments](early-experiments.md), on shared and noisy machines. The guest is Python with a 400 MiB
random heap; a request reads 20 MiB and rewrites 4. Images are in local RAM, with no file tree, fsync, checksums or compression. Times are
median (worst) in ms.

| option | wake to answer | save | CPU per cycle | MiB written |
|---|---|---|---|---|
| stock gVisor | 105 (114) | 258 (268) | 1226 | 409 |
| stock gVisor, `--background` | 117 (136) | 253 (259) | 1233 | 409 |
| **gVisor and our pager** | 126 (140) | 20 (28) | 300 | 4.5 |
| gVisor and our pager, with a 1,600 MiB heap | 125 (145) | 19 (33) | 306 | 4.6 |
| stock CRIU | 288 (394) | 355 (790) | 740 | 409 |
| CRIU and our pager ([criu/](criu)) | 75 (90) | 35 (40) | 125 | 7 |

Both stock tools move the whole heap each time, so either needs a pager. With a pager, CRIU is the faster. We rejected it anyway, for these
reasons:

- The guest calls the host's kernel directly, and loading pages lazily rules out even a user namespace.
- A guest can make itself impossible to save, with an open pidfd or a traced process.
- Landlock rules and `no_new_privs` are lost at a restore, with no error.
- Debian's version needed five workarounds on a new kernel.

The price of gVisor is a set of patches to keep ([third_party/gvisor](../third_party/gvisor)), slower system calls, and a
checkpoint that only its own build can restore.

Two traps from those experiments shaped the design. gVisor silently corrupts AVX-512 registers between Intel and AMD,
so guests get a fixed list of features. And clones of one image repeat `crypto.randomUUID()`, so `--warm` is not the default.

## No runsc and no gofer

Stock gVisor has three parts: `runsc` is its command, the *sentry* is its kernel, and the *gofer* is a process that serves files to the
sentry. The prototype ran `runsc create`, then called the sentry's control socket. That took 65 ms, and left a gofer that served an empty
folder, state files, a socket whose path had to be short, a mount, and a sentry that was not our child. To kill it safely after a crash, we
would have had to trust a pid in a file.

Now a small launcher starts the sentry as the node's own child, with one connected socket.

| question | options | chosen |
|---|---|---|
| How does a sandbox die with the node? | a parent-death signal; watching the socket | The socket. The signal follows the *thread* that forked, which Go may end, and is lost if the parent dies before it is set. End of file on the socket has neither problem. |
| Why a launcher at all? | fork from the node | For a new user namespace Go uses a real `fork`, which copies the node's page tables. The launcher also lets each build keep its own flags. |
| When does a spare sandbox, started ahead of need, learn its command? | create afresh for a boot; pass it late | Late. Every actor of a cold template boots, and one kind of spare serves both. |
| What limits memory? | the cgroup alone; counting | The node counted, every 50 ms and at each save. The cgroup sees neither absent pages nor those that the node wrote, so a guest could grow by its limit at each wake. |
| What limits processes? | `RLIMIT_NPROC`; the pids cgroup; a patch | A patch. Root can become other users, and the cgroup would fail the sentry's own threads. |

A cycle of a small Python guest now takes about 140 ms of CPU time, including the start of a spare, compression and the store's writes.
We measured that on a busy machine, with [pager/wake.go](pager/wake.go). Compiling the seccomp filter was 7% of a cycle's profile, so the
first sandbox of a pool does that for the rest. Of 100 frozen sandboxes, each held 9.4 MiB, and used no CPU time in 5 s.

## Wrong guesses

- **That gVisor's spinning was a waste on a full node.** We turned its fast path off. Wakes were no cheaper within the noise (425 ms
  of CPU against 443), and a system call went from 5 µs to 44 µs. The fast path is back on.
- **That every cut connection should give `ECONNRESET`.** Python's HTTP server then printed a traceback at each wake, for the
  node's idle connection. A server that does not catch the error would crash at every restore of that checkpoint. So only
  outbound connections are reset, because there an end of file would make half a download look complete.
- **That a save leaves the network alone.** gVisor drops the frames that arrive while it saves, and each drop costs a
  retransmission timeout. Now those frames wait in the socket.
- **That loopback means 127.0.0.1.** A connection to the guest's own `eth0` address was lost at a restore, in two different
  ways, depending on whether the client had bound its end.
