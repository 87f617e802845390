# The pager

[heaps.md](heaps.md) carries on from here. Faults now come by userfaultfd, the mapping rules below are only for hosts that lack it, and slow faults fetch no regions.

**The problem.** Stock gVisor writes and reads all of a guest's memory in each cycle: 409 MiB and 1.2 s of CPU time for
a guest that changed 4 MiB ([sandbox.md](sandbox.md)). Our prototype's pager fixed that, but in our early experiments:

| guest | wake to answer, ms | why |
|---|---|---|
| reads 20 MiB in 64 KiB runs | 126 | |
| scattered 4 KiB pages, faults that widen to 2 MiB | 413 | it loads much of the heap |
| scattered, 4 KiB faults only | 1199 | 5,000 faults |
| Node, store 3 ms away | 2170 (worst 10130) | 453 faults, one at a time |

It also stopped at 4 GiB, kept a map entry for each page, and trusted a bitmap that the sandbox could write.

## Who owns an absent page

The danger is a late load that lands on a page which the guest has freed and used again. The prototype held one lock in
the sentry over each request, so nothing could be loaded in the background, or two at a time.

Now the pager alone decides what is absent, and the sentry tells it before freeing such a page. That costs a round trip for each
such free. In return the pager prefetches while the guest runs, counts absent pages exactly for the memory limit, and need
believe nothing that the sandbox says.

The list of stored pages is kept with the kernel's state, and not asked of the checkpoint. A listed page is never zeros, so
one that fails to arrive is known to be lost, and is not zero-filled.

Changes are found by comparing 128-bit keyed digests. Write-protecting pages would cost a fault for each one written, and
faults turned out to be the dearest thing here. Digests take 4% of a cycle's CPU time.

## How much to map at a fault

Whatever a fault maps counts as used, and is prefetched next time. So a wide window costs bytes
at each later wake, and a narrow one costs faults. Even on a present page, a fault is four context switches.

[pager/wake.go](pager/wake.go) runs the benchmark's guests, with a 400 MiB heap, on the real checkpoint engine and its disk
cache, with no volume or registry. A request reads 20 MiB and rewrites 4, a fifth of it at new places.
**All these figures are from a virtual machine with 32 cores and a load of 100 to 300**, and each row was taken at another moment.
Trust the bytes, and take the times as rough. Each cell is the median wake to answer in ms, and the MiB loaded.

| rule | 64 KiB runs | scattered | Node |
|---|---|---|---|
| 1 page; 16 after a used neighbour; up to 32 prefetched neighbours | 242, 48 | 869, 72 | 819, 126 |
| widen only after two used neighbours; map no prefetched neighbours | 217, 37 | 1081, 40 | 683, 98 |
| and map the *likely* pages of 2 MiB in one batch | 198, 38 | 625, 42 | 603, 101 |
| and of 16 MiB; a guest that scans gets 16 pages at once | 156, 39 | 539, 42 | 550, 110 |
| **map all prefetched pages so, and read the page tables at a save** | 120, 30 | 430, 37 | 502, 108 |

The third and fourth rules, run side by side, gave 186 and 156 for runs, and no clear difference for the others.

In those two, a page was *likely* once it had been prefetched and then used. Mapping such pages unasked would keep them in the
working set for good, so at each wake one block in twelve lost the mark, and had to earn it again. That looked fine here, where four
fifths of the places never change. But `torpor bench full` drifts: each request keeps four fifths of the *last* one's places. Stale pages
lingered for twelve wakes, and a wake fetched up to 59 MiB against a bar of 50.

The host knows the truth: a mapped page has a page table entry only once it is touched. So now the pager reads
`/proc/PID/pagemap` at each save, and those wakes fetch 46 to 48 MiB. It adds 20 ms to the scattered guest's save.
A `fork` empties the page tables, so pages used only before one go uncounted. We have not measured what that costs.

## Where it stands

The same machine and caveat; median (worst) of 7 to 17 cycles.

| guest | wake, ms | of that, the guest's own work | faults that load | save, ms | CPU per cycle, ms | wake with the store 3 ms away |
|---|---|---|---|---|---|---|
| small | 41 (63) | 4 | 1 | 8 | 142 | 61 (72) |
| 64 KiB runs | 120 (135) | 27 | 91 | 14 | 326 | 502 (531) |
| the same, 1,600 MiB heap, at another moment | 159 (169) | | 97 | 20 | 374 | |
| scattered | 430 (489) | 39 | 1158 | 45 | 767 | 4504 (4612) |
| Node | 502 (1145) | 80 | 392 | 36 | 1220 | 1438 (7273) |

Bytes and faults follow use, and not size. But **scattered pages and Node miss 200 ms by far**. What is left is faults on new places, which no
history predicts, and which come one after another. A profile puts about a quarter of the CPU time in context switches.
Node's worst wakes are the ones in which it collects garbage, with 2,000 faults or more.

When faults are slow, eight in one 2 MiB region fetch the rest of it in the background. That did not rescue those wakes.

## Giving up on prediction

The other way out is to stop guessing, and load all of memory in bulk. We built that, with the number of faults that sets it off
as a knob. `torpor bench full --actors 1 --wakes 24 --rate 0 --tiers store` on quiet 8-core machines (one run each, and a different
machine for each row, so allow a tenth either way); ms, and MiB fetched:

| guest | load everything after | first wake | later wakes, median (worst) | MiB for each later wake | CPU ms |
|---|---|---|---|---|---|
| scattered | never | 2118 | 667 (705) | 75 | 1376 |
| | 1,500 faults | 862 | 534 (867) | 235 | 1448 |
| | 200 faults | 608 | 561 (618) | 437 | 2115 |
| Node | never | 2194 | 752 (874) | 119 | 1600 |
| | 1,500 faults | 1316 | 805 (894) | 195 | 1952 |
| | 200 faults | 807 | 846 (879) | 468 | 2900 |

At 200 it has the best tail, but every wake then costs the actor's whole memory, in bytes and in RAM, and none gets under 500 ms.
We chose 1,500 faults in one burst, or more for a larger guest: the usual wake stays below that, and the worst are halved.
It is done only while faults are quick, so never over a slow link or in a storm. The price is that a wake which
loaded everything learns little, so the next few may do the same.

We also guessed that faults were slow because each wakes an idle processor, and that keeping the whole chain on one would help.
Under `taskset` a scattered first wake took 2971 ms on one processor, 1959 on two and 2203 on four. It does not.

Not tried: userfaultfd in the guest's host processes, which would take the sentry out of a fault.

## Wrong guesses

- **That more sockets would make faults concurrent.** gVisor holds the address space's lock while it maps, so a process's
  threads still queued. The test that holds one fault until another comes found it. Now a fault waits before it takes the lock.
- **That one used neighbour means a scan.** At 6% density it is chance, and it nearly doubled the scattered guest's working set.
- **That prefetch would be quicker through a mapping.** With 8 threads, filling 34 MiB took 7 to 17 ms against 20 with `pwrite`, but a third more CPU
  time, and a sandbox could then make the node fault. We kept `pwrite`.
