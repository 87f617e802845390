# One sealed file for the memory that forks have in common

2027-01-10. Status: in use, in `sandbox/pager/loan.go`, `node/instance/lending` and patch 0640.

An idle fork of a workspace held 478 MiB, though it had written 5 to 12. Nearly all the rest was pages that the node had loaded on a guess, once for each fork.
A node now holds those pages once, in a sealed file. A guest maps them from there, and gets a copy at its first write.
An idle fork holds 80 MiB, and one that has made an edit holds 139 where it held 626. **That misses the target of 30 MiB,** of which the sandbox alone takes 26.

    sudo bin/torpor bench forks --forks 10 --dir DIR -- --node-memory 8GiB & sleep 40; sudo journal/shared-memory/weigh.py DIR
    go test ./internal/sandbox/gvisor -run Borrowed -bench FirstTouches -loan-seed 2
    go test ./test -run ThatShareMemory -kin-seed 2 -kin-steps 400

Unless it says otherwise, each figure is from one run on 4 cores of a shared virtual machine, whose load was 30 to 110. Trust the bytes more than the times. *Old* is 1290e299.

## What an idle fork held

The source is the benchmark's TypeScript workspace, with 555 MiB of memory. Each fork ran `echo`. [weigh.py](shared-memory/weigh.py) read `/proc` and the cgroups.

| MiB for each fork | old, just after its command | old, 6 s later | new, at rest |
|---|---|---|---|
| the guest's pages | about 20 | 492 | 37 |
| the sentry's heap | 25 | 19 to 21 | 17 |
| the kernel's: page tables, and 20 to 30 processes | 4 | 8 | 8 |
| the stubs' own pages | 0.5 | 0.6 | 0.6 |
| cached files of its own | 0.7 | 0.7 | 0.8 |

Three seconds after the wake, timers of the workspace's Node processes fire. They have about 1,500 faults, use 15 to 50 MiB, and write 5 to 12.
We first blamed the sweep, and turned it off. The forks still held 501 MiB each, of which 457 were prefetched.
A fork inherits its source's history, whose one period used everything. After a few faults that period is [matched](matched-working-sets.md), and loaded whole.

So the floor is 26 MiB for the sandbox, and the pages that were written: 31 to 38 MiB in all. Only parking goes below that.

## The options

| option | paths by which a write can happen | verdict |
|---|---|---|
| Guess less for forks. | none | It would give about 80 MiB when idle too. But the guess is right for a fork that goes on to work, which then has thousands of faults from packs, and ends up with its own 500 MiB. |
| Keep decoded pages on the node, copy one at any touch, and take clean ones back at each sleep. | none | Not built. It needs no patch. But every wake of a working fork would copy its heap again, at about 1.5 ms for each MiB. |
| Map the file privately in each stub, and let the host copy. | the host's | The copy is then in one stub, where neither the sentry nor a save can find it. |
| KSM | the host's | It merges only anonymous private pages, and a guest's memory is a shared file. It also merges across owners. |
| Make the file a second `MemoryFile`, and use gVisor's own copying on write. | all of gVisor's | Not built. Each copy gets a new offset and splits a pma, so the saved state grows, and a page's number no longer says which stored page it is. |
| **A lent page is an absent page that a process may read elsewhere.** | two | Chosen. |

## The design

Everything in the sentry already asks the pager before it uses an absent page, and a save already skips those. So tmpfs, shared mappings, futexes, tracers, saves, rungs and
the memory limit need no change: they load the page as before, and the pager copies it from the sealed file and not from a pack. The saved state does not mention the loan, so any node can wake the actor.

One thing is new. When a process faults to *read* a lent page of private memory, the sentry maps the lent pages of that 2 MiB from the sealed file, read-only.

- **No write can reach another guest,** whatever the sentry does. The file has `F_SEAL_WRITE` before any sandbox gets it, and the pager only reads it from then on.
- **The risk that is left is a guest that misses its own write,** by reading the loan's copy afterwards. A private page is changed only through the address space that has its last reference, in two ways.
  The process faults, which replaces the mapping. Or the sentry writes, in one of two functions, which now remove the mapping first.
- The pager clears a page's bit before it installs the page. The sentry unmaps the window, and only then reads the bits. So a loan can come at any moment, even in the middle of a request.
- Two actors have the same page if their indexes name the same frame for it, and for its patch. That needs no digests. Siblings give the same serial to different packs, so the packs' names are compared too.
- The file holds what the first guest to ask has inherited, and not the origin's checkpoint. A fork's record keeps only the pack of that manifest, so it could not be opened after the fork's first save.

## When a file is made

A file costs all its RAM, whatever is used. The actors of `bench packed` have a template of 400 MiB, and read almost none of it.
So a file is made once two or more guests of one origin and owner have between them loaded, or are about to load, half of it. It then at worst triples what they hold.
`bench packed` made none. Its one run with each build had too unlike a traffic to compare the times.

The file is filled by one sweep, and then sealed. Meanwhile its guests make no guesses about those pages, and fault for what they touch.
To fill it lazily would save RAM, but it could then not be sealed against writes, and a read of a hole would show zeros.

## How much a write copies

A write fault costs about 60 µs: through the sentry to the pager, and then a new mapping. A bulk copy costs 4 to 6 µs a page.
`BenchmarkFirstTouches` has a heap of 256 MiB. Each cell is the mean of three requests in ms, and then the MiB that the guest holds.
*Own* has no loan, and is swept from RAM with nothing to read or decode, so it is quicker than a real wake.

| a request | own | wider after 1,024 faults | **wider after a sixteenth of the lent pages** |
|---|---|---|---|
| reads 1,000 scattered pages | 78, 41 | 17, 0.4 | the same |
| reads 65,536 | 410, 259 | 192, 0.4 | the same |
| writes 1,000 | 58, 44 | 68, 4.5 | 58, 4.4 |
| writes 4,000 | 117, 119 | 425, 256 | 194, 17 |
| writes 4,096, in runs of 16 | 86, 106 | 120, 21 | 119, 19 |
| writes 65,536 | 344, 259 | 574, 257 | 491, 257 |

So reading is quicker, and **heavy writing is slower,** by 1.4 to 1.7 times. An earlier rule, which widened more slowly, took 2.2 times as long.

## What each step gains

These are runs of `bench forks --forks 10`. Its figure for an idle fork has about 15 MiB more than the first table: the node's own records, and a tenth of the template's cached files.

| step | an idle fork, MiB | of that, the guest's pages | a fork after an edit, MiB | an edit's CPU ms |
|---|---|---|---|---|
| old | 478 | 492 | 626 | 1,891 |
| a loan at the first large guess | 106 | 64 | 333 | 1,197 |
| single pages while the file is being made | 104 | 61 | | 1,514 |
| faults count too, and a running guest finds the file (60 forks) | 79 | 45 | | |
| the rule for writes above | **80** | **37** | **139** | **1,064** |

The node also holds 555 MiB once. So two forks gain nothing, ten take 1,350 MiB in place of 4,780, and the gain is whole only for many.
Most of the 37 MiB were probably loaded before the file existed, as counts from an earlier run showed.

## A burst

100 forks got `echo` at once, on 16 workers and 8 GiB.

| | p50, s | the last, s | CPU ms for each | MiB fetched for each | `not_delivered`, and sent again |
|---|---|---|---|---|---|
| old | 14.4 | 33.1 | 1,261 | 28.7 | 69 |
| new | 17.6 | 25.3 | 928 | 1.2 | 29 |

The four cores were full in both. An `echo` takes 160 to 180 ms of processor time, and the rest is the forks' own timers and their saves, which compete with the later wakes.
With 200 forks, the new build had answered 139 after 56 s, and some got no answer within their minute. **So the target of 200 in 15 s is not shown.** It has not been run on more cores, where it needs about 13 by this arithmetic.

**100 new sandboxes of `base` gain nothing,** since that has too little memory to share. We did not work on their p99 of 1.2 s.

## Wrong guesses

- **That a guest would find its loan once all its mappings had been dropped.** A fault that had begun before could still map 64 pmas from the guest's own file, and those were then copied at every touch.
  No byte was wrong. We saw it only because a planted bug was missed: in that run the test's heap was not borrowed at all. The test now checks that first.
- That `readv` from a pipe tests the sentry's write to several buffers. A pipe fills them one at a time, as another missed bug showed. The test now reads a file.
- **That widening early is cheap.** A wide window is copied while the guest waits, so 4,000 writes copied all 256 MiB.
- That a page which an actor has written is never inherited. If it is changed back, its patch goes, and it is the ancestor's page again.

## Left undone

- A page that was copied and never changed could go back to the loan at a sleep, and so could those loaded before the file existed. That is about 25 of the 80 MiB.
- Once a guest writes all over, the rest could be copied on other processors.
- A page that is read through the loan does not count as used. So a wake on a node with no file has a poorer working set.
- The scheduler does not know that closing a file's last guest frees the file. Two parked forks can hold one for long.
- The source shares nothing with its forks.
