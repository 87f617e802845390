# The tools' profile is flat

2027-01-10. Status: measured; none of its four changes is in use.

We followed the leads that [the direct handoff](direct-handoff.md) had left. `rg` takes about a tenth less time, and no other tool is clearly quicker.
Only Java and `vitest` are about at their targets. A sentry built with a profile gained nothing clear, and to keep `stat`'s answers through a sleep cost about what it gained.

    make build tools-rootfs && sudo bin/torpor up --dir /var/tmp/tools &     # then, with torpor env:
    bin/torpor template create tools --rootfs build/tools.tar --agent --memory 3GiB
    sudo -E bin/torpor bench first-use --template tools --rootfs build/tools.tar --rounds 1 --files 10000

## How we measured

All figures are from four cores of a virtual machine of 32, at a load of 45 to 85. We did not use the command above. A script kept a shell open in a `chroot` and in one actor for each build, and they took turns.
The actors were forks of one, rebooted on their builds. Times are in ms. Two runs of one build often differ by a tenth, so smaller differences mean nothing. We did not run stock gVisor.

## The result

The old sentry has the patches up to 0670. A cell has three rounds, and then the median processor time. A round is the median of five runs in the first three rows, of three for the starts, and otherwise one run.

| tool | `chroot` | old | new | times the `chroot`'s: old, new, target |
|---|---|---|---|---|
| `git status`, 10,000 files | 28, 31, 33; 38 | 78, 89, 96; 200 | 76, 86, 87; 198 | 2.9, 2.8, 2: missed |
| `rg` | 57, 69, 70; 222 | 349, 445, 431; 1,255 | 315, 342, **455**; 1,148 | 6.2, 5.0, 3: missed |
| `du -a`, not tuned for | 32, 49, 57; 40 | 201, 228, 263; 240 | 189, **262**, 259; 285 | 4.7, 5.3, 3: missed |
| 300 starts | 323, 308, 330; 353 | 1,034, 1,011, 1,131; 1,200 | 1,051, 1,011, 1,092; 1,223 | 3.2, 3.3, 3: missed |
| `tar x` | 308, 395, 395; 400 | 1,164, 974, 1,212; 1,290 | 1,181, 1,093, 1,182; 1,320 | 2.9, 3.0, 3 |
| `git clone`, not tuned for | 917, 758, 1,174; 1,010 | 4,307, 3,829, 3,988; 4,500 | 4,210, 2,519, 3,835; 4,370 | 4.3, 4.2, 3: missed |
| `java Hello.java` | 578, 407, 611; 1,230 | 1,462, 726, 898; 1,780 | 943, 826, 863; 1,770 | 1.6, 1.5, 1.5 |
| `vitest`, 20 files | 3,255, 2,970, 3,012; 9,170 | 5,660, 4,819, 4,904; 14,470 | 5,413, 5,183, 4,724; 14,940 | 1.6, 1.7, 1.7 |
| `npm ci`, one round | 11,662; 22,920 | 22,327; 49,960 | 20,896; 49,290 | 1.9, 1.8, 1.5: missed |

These are whole requests to an actor that wakes from its disk, with the start of the command line. Each is the median of seven.

| after a wake | old | new |
|---|---|---|
| a shell with a pipe | 68 | 71 |
| `git status` | 166 | 149 |
| `node -e 0` | 98 | 91 |

## The floor

A bare round trip took 2.3 µs here, and `getppid` in an actor 3.2 to 3.6. A floor is the `chroot`'s processor time and 2.3 µs for each [trip](direct-handoff.md#the-floor).

| tool | floor, as a multiple of the `chroot`'s processor time | now | the handoff's share of the samples | the sentry's calls | the guest's own code |
|---|---|---|---|---|---|
| `git status` | 1.9 | 5.2 | 42% | 36% | 10% |
| `rg` | 1.8 | 5.2 | 39% | 36% | 19% |
| 300 starts | 1.4 | 3.5 | about 30% | 16%, and faults, `execve` and exits | 7% |
| `npm ci` | 1.1 | 2.2 | 26% | 22% | 41% |
| `vitest` | 1.05 | 1.6 | 14% | 7% | 62% |

In a real tool a trip costs 5 to 6 µs, and not 2.3. We guess that each side spoils the other's caches, but had no counters to show it.
So if every call that `git status` makes were free in the sentry, it would still take over three times the `chroot`'s processor time. **Its target and `rg`'s need fewer trips, and no cache of files can meet them.**

## What we tried first

`rg` took 730 ms of processor time with one thread, and 1,436 with four. In a `chroot` those were 158 and 249. So we looked for what its threads share.

- **0671.** Each call took two locks that all of a process's threads share, one of them twice, and each read moved two global counters. Each new descriptor scanned 8 KiB of a bitmap.
- **0672.** The task that evicted a batch of dentries held the lock that stops all lookups while the host closed their files.

Each cell is the median of 13 runs, and then the processor time.

| build | `rg` | `git status` |
|---|---|---|
| old | 290; 921 | 70; 158 |
| with 0671, but for the smaller bitmap | 271; 827 | 72; 153 |
| and 0672 | 252; 834 | 71; 159 |
| and built with a profile | 249; 796 | 71; 158 |

**We left both out:** [0671](flat-tools/0671-unshared-calls.patch) and [0672](flat-tools/0672-late-closes.patch). They gain a tenth in one tool, which is about the noise, and no test fails without them.
The first also lends the stub's threads with no lock, in every system call of every guest. So *old* is today's sentry in these tables. Try them again on a quiet machine.

## What lost

### A profile

[profiler.patch](flat-tools/profiler.patch) has a trial sentry record one. We ran the tools and 80 wakes, merged the profiles, and built with `-pgo`.
The table above has two tools, and 300 starts took 1,021 ms against 982. Half of the profile is the host's calls, which no compiler shortens, and the program grew by only 0.2%.
It would put a generated file in the tree, to be made again as the patches change.

### Keeping `stat`'s answers through a sleep

After a wake the host has a new mount, and makes an inode for each file that git only stats. That was 35% of the sandbox's samples.
[known-stats.patch](flat-tools/known-stats.patch) keeps up to 1 MiB of such answers in a packed table, which a restore takes over unread. A name leaves it when it gets a dentry or is unlinked, or after 32 saves with no use.
[Its tests](flat-tools/known-stats-tests.patch) passed, and failed once we took out the step for an unlink and the check for a race.

Each cell has three rounds, which are medians of seven or nine requests. Both builds had the same 10,000 files.

| | old | with 0671, 0672 and the table |
|---|---|---|
| wake from disk, and `git status` | 161, 168, 173 | 159, 156, 153 |
| wake from a store on the same disk, and `git status` | 266, 259, 214 | 236, 226, 179 |
| wake from disk, and a shell | 81, 76, 64 | 79, 78, 67 |
| the pause after that shell | 78, 72, 63 | **87, 85, 71** |
| KB stored by a checkpoint after `true` | 89, 85, 187 | **589, 321, 588** |

By itself, it took a warm `git status` from 90 to 87 ms. So it gains 10 to 35 ms in a request that runs git, and every save of that actor stores 200 to 500 KB more.
The slower pauses may be chance: two builds without the table differed by as much. Most requests run no git, and a mistake in such a cache hides a change from it, so we left it out.
With the table in pages of its own, which a checkpoint stores only when they change and a wake loads on demand, it would probably win.

**Our first trial misled us.** It had git's own time fall from 167 ms to 82, but the two builds ran minutes apart, and under `perf`.

## Leads that we did not build

| lead | what the profile says |
|---|---|
| spare stubs for a wake's first tool | Making stubs was too small to show among the samples of a wake and a shell. |
| a larger dentry cache, or kept handles | Lookups and evictions are 12% of `rg`. A save empties that cache, so it cannot help a wake. |
| no look in the template for a file that the actor made | It is 2% of `rg`. |
| patching `xor %eax,%eax; syscall` | Glibc's `read` has that form, so 30,000 of `rg`'s calls come as signals, which we put at 15%. Four bytes hold no jump, and a longer patch covers the address to which a blocked call returns. |
| answering `CPUID` in the stub | It would save about 7% of a start, which is what that target lacks. |
| fewer visible processors, or polling for a lone thread | We did not try them. |
