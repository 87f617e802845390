# The pager

2027-01-04. Status: in use, except for its handling of faults, which [heaps](heaps.md) replaced.

Unpatched gVisor writes and reads all of a guest's memory at each sleep and wake, however little the guest uses.
Our pager, which runs in the node, loads a page when the guest needs it or is likely to, and saves only the pages that changed.
A guest with a 400 MiB heap then woke in 120 ms and was saved in 14 ms. Guests with scattered pages, and Node.js, still missed 200 ms by far.

    sudo bin/torpor bench full --actors 1 --wakes 24 --rate 0 --tiers store    # add --scatter or --node for the other guests
    go run journal/pager/wake.go -dir DIR                                      # its first lines say what DIR must hold

Both commands measure today's pager. Faults now come by userfaultfd, so the mapping rules below apply only on hosts that lack it.
Slow faults no longer fetch whole regions, all of memory is loaded after 2,500 faults, and pages are installed with `UFFDIO_COPY`.

## The problem

Stock gVisor writes and reads all of a guest's memory in each cycle: 409 MiB and 1.2 s of CPU time for a guest that changed 4 MiB
([sandbox.md](sandbox.md)). Our prototype's pager fixed that, but in [our early experiments](early-experiments.md) some guests still woke
slowly:

| guest | wake to answer, ms | why |
|---|---|---|
| reads 20 MiB in 64 KiB runs | 126 | |
| scattered 4 KiB pages, faults that widen to 2 MiB | 413 | it loads much of the heap |
| scattered, 4 KiB faults only | 1199 | 5,000 faults |
| Node, store 3 ms away | 2170 (worst 10130) | 453 faults, one at a time |

The prototype also handled no more than 4 GiB, kept a map entry for each page, and trusted a bitmap that the sandbox could write.

## Who owns an absent page

A page is *absent* if it is in the checkpoint, and has not been loaded yet.

The danger is a late load that lands on a page which the guest has freed and used again. The prototype held one lock in
the sentry (gVisor's kernel) over each request for a page, so nothing could be loaded in the background, or two at a time.

Now the pager alone decides what is absent, and the sentry tells it before freeing such a page. That costs a round trip for each such free.
In return the pager prefetches while the guest runs, counts absent pages exactly for the memory limit, and does not have to trust anything
that the sandbox says.

The list of stored pages is kept with the sentry's saved state, and the pager does not ask the checkpoint for it. A listed page is never
zeros, so one that fails to arrive is known to be lost, and is not zero-filled.

Changes are found by comparing 128-bit keyed digests. Write-protecting pages would cost a fault for each one written, and
faults turned out to be the most expensive thing here. Digests take 4% of a cycle's CPU time.

## How much to map at a fault

Whatever a fault maps counts as used, and is prefetched next time. So a wide window costs bytes
at each later wake, and a narrow one costs faults. Even on a present page, a fault is four context switches.

[pager/wake.go](pager/wake.go) runs the benchmark's guests, with a 400 MiB heap, on the real checkpoint engine and its disk cache, with no
volume or registry. A request reads 20 MiB and rewrites 4, a fifth of it at new places. **All these figures are from a virtual machine with
32 cores and a load of 100 to 300**, and each row was taken at another moment. Trust the bytes, and take the times as rough. Each cell is
the median time from wake to answer in ms, and then the MiB loaded. The columns are the three guests.

| rule | 64 KiB runs | scattered | Node |
|---|---|---|---|
| Rule 1: map 1 page, or 16 after a used neighbour, and up to 32 prefetched neighbours | 242, 48 | 869, 72 | 819, 126 |
| Rule 2: widen only after two used neighbours, and map no prefetched neighbours | 217, 37 | 1081, 40 | 683, 98 |
| Rule 3: as rule 2, and map the *likely* pages of 2 MiB in one batch | 198, 38 | 625, 42 | 603, 101 |
| Rule 4: as rule 3, with batches of 16 MiB. A guest that scans gets 16 pages at once | 156, 39 | 539, 42 | 550, 110 |
| **Rule 5: map all prefetched pages in such batches, and read the page tables at a save** | 120, 30 | 430, 37 | 502, 108 |

The third and fourth rules, run side by side, gave 186 and 156 ms for the guest with 64 KiB runs, and no clear difference for the other
guests.

In those two rules, a page was *likely* once it had been prefetched and then used. Mapping such pages unasked would keep them in the working
set for good, so at each wake one block in twelve stopped being likely until it was used again. That looked fine in this experiment, where
four fifths of the places never change. But `torpor bench full` drifts: each request keeps four fifths of the *last* one's places. Stale
pages lingered for twelve wakes, and a wake fetched up to 59 MiB against a target of 50 MiB.

The host's kernel knows which pages were used, because a mapped page has a page table entry only once it is touched. So now the pager reads
`/proc/PID/pagemap` at each save, and those wakes fetch 46 to 48 MiB. It adds 20 ms to the scattered guest's save.
A `fork` empties the page tables, so pages used only before one go uncounted. We have not measured what that costs.

## Where it stands

These figures are from the same busy machine, so the times are again rough. Each is the median, and in brackets the worst, of 7 to 17
cycles.

| guest | wake, ms | of that, the guest's own work | faults that load | save, ms | CPU per cycle, ms | wake with the store 3 ms away |
|---|---|---|---|---|---|---|
| small | 41 (63) | 4 | 1 | 8 | 142 | 61 (72) |
| 64 KiB runs | 120 (135) | 27 | 91 | 14 | 326 | 502 (531) |
| 64 KiB runs, with a 1,600 MiB heap, at another moment | 159 (169) | | 97 | 20 | 374 | |
| scattered | 430 (489) | 39 | 1158 | 45 | 767 | 4504 (4612) |
| Node | 502 (1145) | 80 | 392 | 36 | 1220 | 1438 (7273) |

Bytes and faults follow use, and not size. But **scattered pages and Node miss 200 ms by far**. What is left is faults on new places, which
no history predicts, and which come one after another. A profile puts about a quarter of the CPU time in context switches. Node's worst
wakes are the ones in which it collects garbage, with 2,000 faults or more.

We added a rule for slow faults: eight of them in one 2 MiB region fetched the rest of it in the background. That did not rescue those
wakes.

## Giving up on prediction

The other way out is to stop guessing, and load all of memory in bulk. We built that, and varied the number of faults that sets it off.
We ran `torpor bench full --actors 1 --wakes 24 --rate 0 --tiers store` on quiet 8-core machines. Each row is one run on a different
machine, so allow a tenth either way. Times are in ms.

| guest | load everything after | first wake | later wakes, median (worst) | MiB for each later wake | CPU ms |
|---|---|---|---|---|---|
| scattered | never | 2118 | 667 (705) | 75 | 1376 |
| scattered | 1,500 faults | 862 | 534 (867) | 235 | 1448 |
| scattered | 200 faults | 608 | 561 (618) | 437 | 2115 |
| Node | never | 2194 | 752 (874) | 119 | 1600 |
| Node | 1,500 faults | 1316 | 805 (894) | 195 | 1952 |
| Node | 200 faults | 807 | 846 (879) | 468 | 2900 |

Loading everything after 200 faults gives the best worst case, but every wake then costs the actor's whole memory, in bytes and in RAM, and
none gets under 500 ms. We chose 1,500 faults in one burst, or more for a larger guest: the usual wake stays below that, and the worst are
halved. The pager does this only while faults are quick, so never over a slow link or in a storm. The price is that a wake which loaded
everything learns little, so the next few may do the same.

We also guessed that faults were slow because each wakes an idle processor, and that keeping the whole chain on one would help.
Under `taskset` a scattered first wake took 2971 ms on one processor, 1959 on two and 2203 on four. So that does not help.

We had not yet tried userfaultfd in the guest's host processes, which takes the sentry out of a fault. [heaps](heaps.md) did that later.

## Wrong guesses

- **That more sockets would make faults concurrent.** gVisor holds the address space's lock while it maps, so a process's
  threads still queued. The test that holds one fault until another comes found it. Now a fault waits before it takes the lock.
- **That one used neighbour means a scan.** When a guest uses 6% of its pages, a used neighbour is often chance. That rule nearly doubled
  the scattered guest's working set.
- **That prefetch would be quicker through a mapping.** With 8 threads, filling 34 MiB took 7 to 17 ms against 20 with `pwrite`, but a third
  more CPU time, and a sandbox could then make the node fault. We kept `pwrite`.
