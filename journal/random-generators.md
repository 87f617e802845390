# Random generators in copies of a guest

2027-01-08. Status: in use.

A source and its forks made the same Ed25519 private key, and an actor made one again after a rollback.
The sentry now learns when a restore is a copy. It then zeroes the pages with `MADV_WIPEONFORK`, and gives OpenSSL's check for a fork another pid. Node's two caches are turned off.
That works in any image. A `randomUUID` costs 7.5 µs in place of 1.1.

    go test ./internal/sandbox/gvisor -run TestACopyDrawsOtherRandomNumbers
    go test ./test -run TestOnlyCopiesAndRollbacksSeedTheGeneratorsAgain

## Which restores are copies

Each start names a *lineage*: the actor's uid and its count of rollbacks. The sentry saves that with its state, and a restore under another lineage is a copy.
So forks, snapshots, warm templates and rollbacks need no code of their own, and no record has a new field. An older build ignores the argument.

- **To treat every restore as a copy** is simpler, but a plain wake would then wipe pages, which breaks the promise that memory is intact.
- **A node can still have the actor in RAM** while it runs and crashes on another. Our first design missed that, since there is then no restore. The node now closes such a sandbox.
  To wipe in place would need a second path, for guests that are compressed or parked.
- **A crash that counts no rollback is no copy.** Nothing that the guest drew has then shown.

## OpenSSL

Each draw calls `getpid`, and a changed answer seeds the generator and its parents again from the kernel. OpenSSL does not use `MADV_WIPEONFORK`.

| option | outcome |
|---|---|
| A signal or a thread that calls `RAND_poll` | It was not built. It races with the first draw, and each thread has generators of its own. |
| `openssl.cnf` that names the kernel's source as the generator | It was not built. As we know the source, that one takes no parent, and so cannot stand there. A provider of our own would miss each copy of OpenSSL that reads another file. |
| A preloaded library that replaces `getpid` | It was not built. Every start of a program would load it, it needs a build for each libc, it misses static programs, and it too must tell OpenSSL's call from the others. |
| New pids in a copy | Pids are promised to stay. |
| The sentry answers that one call differently | Chosen: patch 0242. |

The sentry knows the call by the code that it returns to, which loads the name of OpenSSL's source file to report an error.
That instruction came 224 bytes after the call in Node 20's own OpenSSL, 258 in Debian's 3.0, and 411 in conda-forge's newest. The sentry looks at 1,024, once for each call site,
and only in a process that has lived through a copy. A wrong match would need another caller of `getpid` in the 1,024 bytes before OpenSSL's generator.

**A wrong guess:** we first also demanded that the next instructions compare the result. The newest OpenSSL stores it and compares later, so it repeated its numbers.
The test's flag `-extra-builds` found that. With it, conda-forge's OpenSSL 1.1.1 and Node 12 and 26 pass, beside Debian's Node 18 and the official Node 20.

## Node

`randomUUID` draws 128 ids at a time, and `randomInt` 6 KiB. Both buffers are ordinary memory. JavaScript cannot map a page, so a check of the generation would
cost a system call, as a draw does. So the caches are simply not used.

| option | outcome |
|---|---|
| `NODE_OPTIONS` in the template, or from the guest agent | `sudo`, `env -i` and a user's own value lose it, and every other program sees it. |
| A patched `libnode` in `base` | It misses every other Node, and an upgrade of the package undoes it. |
| An argument, added at `execve` | `pkill -f 'node server.js'` stops matching, and another program of that name fails. It is used only with `--env-file`, whose `NODE_OPTIONS` the variable would hide. |
| `NODE_OPTIONS`, added at `execve` and taken out again by the file | Chosen: patch 0243. |

To load `crypto` at each start took 10 ms, and 19 with `webcrypto`. So the file waits until Node loads them, which it learns from `process.moduleLoadList`. That list is not documented.
A Node that lacks it keeps its caches, and fails the test. **A wrong guess:** that `crypto` is changed before `webcrypto` loads. Node 18 loads the second from inside the first.

## Other generators

Go's `crypto/rand`, glibc's `arc4random` and Rust's `OsRng` ask the kernel at each draw. The sandbox's vDSO has no `getrandom`, so they keep no state. Rust's `thread_rng` keeps its own, and repeats.
All that is from what we know of their sources, as is the use of `MADV_WIPEONFORK` by BoringSSL, AWS-LC and s2n. The test covers the page, and none of those libraries.

## Cost

These are single runs in a guest that had been copied, at a load of 70 on 32 cores.

| | before | after |
|---|---|---|
| `randomUUID` | 1.1 µs | 7.5 µs |
| `randomInt` | 0.4 µs | 5.5 µs |
| `ssl.RAND_bytes(16)` | 2.2 µs | 2.5 µs |
| `getpid` | 1.6 µs | 1.9 µs |
| the quickest of 25 starts of Debian's Node | 207 ms | 222 ms |

The starts were too noisy to tell the two apart: with `require('crypto')` they took 210 and 205 ms.
