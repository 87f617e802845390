# The last whole check, which failed in two rules

2027-01-10. Status: a record.

A model that wrote none of the code recorded clients under faults on d943f55a, and judged the records against [the promises](../test/promises/promises.md), to which it added 831 to 850.
No confirmed data was lost, no answer had wrong contents, no rollback was silent, and no request ran twice.
**The whole check failed: two requests were overtaken, and one takeover came late.** Both were reproduced, are in code that release 2b737610 has too, and are open.
The order was then mended, and [the next whole run passed](#after-the-mend-of-the-order).

    sudo make check-promises CHECK='--seed 7501 --out FOLDER'
    sudo make check-promises CHECK='--wide --seed 7502 --out FOLDER --rounds drain,replace-routers,lose-routers,kill-nodes-that-share,kill-nodes-in-rebases,kill-node,freeze-node,kill-node-of-sleepers,blackout,mayhem'

## Every run

Each had a machine of 32 cores to itself. The disks were in RAM, so no kill lost an unsynced write. No seed was repeated, and nothing in the check was changed.
A script beside it read each node's metrics about every 10 s.

| seed | calls | faults | minutes | s that the recorder stood still | rules: held, broken, no case | spoilings noticed, of 96 |
|---|---|---|---|---|---|---|
| 7501, all rounds | 89,092 | 77 | 11 | 26 to 28 in each part | 115, 2, 0 | 96 |
| 7502, ten rounds with `--wide` | 9,667 | 12 | 5 | 0 | 89, 0, 28 | 71 |

Seed 7502 also ends with `FAILED`, since chosen rounds leave rules and spoilings with no case.
In the two runs these cases held: 6,705 durable answers, 342 counted losses, 3,634 repeated ids, 6,185 refusals on time, 64,619 links, and 477 actors read back from the store.
The last weighings took 50 to 97 s, of the 120 that are allowed.

`make demo` passed in a fresh clone, in a network with no route out. Its build used the machine's warm caches, so it does not show that a first build works.

## What broke

### A stalled router's request is overtaken within 120 ms

This broke `in-order` in 2 of 17,721 pairs of seed 7501, both in `mayhem`. Each time a request reached a frozen router, and another reached a sound one 101 or 116 ms later.
The later one ran first. The earlier one should then have got `not_delivered`, but it ran too. The documents promise the order from 100 ms.

**The fault is the system's.** `Conn.Arrived` in `gateway/listener` adds a `kernelTick` of 20 ms to the kernel's time, but never goes past the present.
So a request that is read late is dated 20 ms late, and one that is read at once is not. `newRoutedRequest` then allows the whole `OrderGap` as slack, where the listener's own comparisons take two ticks off.

We tried it on an idle cluster: stop node-2 with SIGSTOP, send it a request for an actor on node-3, send another through node-1 after a gap, and let node-2 go on.

| gap, ms | the earlier request |
|---|---|
| 105, 110, 115 | It ran second, in 15 of 15 tries. |
| 125, 130, 150 | It was refused, in 15 of 15. |

By reading, `mailbox.Transit` ignores up to 25 ms on the way to the node, which would make the worst gap about 145 ms. A slack of half the gap should cover both, with more refusals.
The rule could break only if the load happened to send such a pair, so its earlier passes did not show that it was kept.

**It is mended.** The slack is now half of the gap. The same trial then refused the earlier request in 20 of 20 tries at 101 to 130 ms, and let it run second in 10 of 10 at 20 and 40 ms.

### A watcher that was cut off spares a silent node

This broke `silent-node-is-given-up-early` in 1 of 6 cases. Node-1 was frozen on a calm machine, and its saved actor answered elsewhere after 5.39 s, where 3.5 are allowed. No verdict was logged, so the whole lease ran out.
That is not the slow start of [KB-53](bugs/KB-53.md), since the restore took 24 ms.

One of node-1's two watchers was node-3, which the round had cut off for 7 s, until 33.5 s before. A watcher [spares a node for 30 s](silent-nodes.md) after a late pulse, even if the fault was its own. We played that on idle clusters:

| the frozen node | s since node-3's cut ended | early verdicts |
|---|---|---|
| node-1 or node-4, which node-3 watches | 33.5 | 0 of 4 |
| node-2, which it does not watch | 33.5 | 2 of 2 |
| node-1 | 38 or 45 | 4 of 4 |

So the 30 s begin some seconds after the cut has ended. TCP would send the late pulse again about 12.6 s after the cut began, which fits, but we did not trace the packets.
Promise 346 excepts only a node that was itself late. The round waits 31 s, so on a calm machine it should fail whenever it freezes one of the two nodes that the cut one watches.
A watcher could forget the lateness that came while it had no lease itself. That has not been tried either.

## The verdict on each promise

This adds up both seeds. A rule often judges only a part of its promise.

| verdict | count | promises |
|---|---|---|
| Broken, by `in-order`. Both pairs were at two nodes' routers, so 38 and 775 only share that rule. | 5 | 37-38, 401, 715, 775 |
| Broken, by `silent-node-is-given-up-early`. | 1 | 346 |
| All its rules held. | 215 | 1-19, 21-24, 26-29, 31-33, 36, 39-55, 57-63, 66-69, 71, 76-84, 87-93, 95, 97-98, 101, 105-107, 110-113, 115, 118-120, 122-123, 125-138, 144-149, 153, 163-168, 172-175, 178-179, 181, 183-186, 188-193, 200-203, 217, 225-226, 233-236, 264-266, 269-275, 280-281, 285-286, 293-295, 300-301, 310-314, 316-320, 324-325, 345, 350-352, 360-361, 363, 366, 369, 372, 402-403, 423, 448, 467, 639, 700-705, 709-710, 714, 717, 722, 764, 766, 769, 776-777, 781-782, 796, 799 |
| One of its rules had no case. | 0 | |
| Not judged: it has no rule. The list names its tests, which were not run for this. | 548 | 20, 25, 30, 34-35, 56, 64-65, 70, 72-75, 85-86, 94, 96, 99-100, 102-104, 108-109, 114, 116-117, 121, 124, 139-143, 150-152, 154-162, 169-171, 176-177, 180, 182, 187, 194-199, 204-216, 218-224, 227-232, 237-263, 267-268, 276-279, 282-284, 287-292, 296-299, 302-309, 315, 321-323, 326-344, 347-349, 353-359, 362, 364-365, 367-368, 370-371, 373-374, 404-422, 424-447, 449-466, 468-638, 640-699, 706-708, 711-713, 716, 718-721, 723-724, 760-763, 765, 767-768, 770-774, 778-780, 783-795, 797-798, 820-850 |

The list lacked none of the brief's promises. Row 773 now says how waiting.md weakens it. No test was found for 835 and 840.

## What the new work met

The nodes' counts are lower bounds, since a kill loses what came after the last look, and the looks at seed 7501 began two minutes late.

| | 7501 | 7502 |
|---|---|---|
| `costly` fills | 2,001 | 488 |
| `hinted` and `expected` fills | 625 | 104 |
| wakes of strays from `disk` or `remote` | 2,271 | 181 |
| sweeps | 3 | 46 |
| cold actors that were compacted | 124 | 40 |
| calls through lone routers | 0 | 4,234 |
| looks at a node that found shared memory | not taken | 41 of 272 |

Both runs used the new packages of the registry and the gate. **No record met these:**

- **Cells.** No run had a front or a tenant.
- **Tidying.** A part's actors go cold after 15 s or 72 hours. Tidying needs 30 s of sleep in the first case, and an hour in the second.
- An upgrade, a node beside the last release, a privileged guest, or a guest of the real size.

**No record shows whether it met these:** a stray that went home, an only home that kept a request, a far sweep on a slow link, the cleaning of a swept actor's packs, and the room for small wakes.
We read no meter of them. Going home needs 32 MiB of an actor's own, and most of these actors are small.

## After the mend of the order

Another model that wrote none of the code ran the whole check once on 5d23218b, with seed 7503. **It passed:** 94,217 calls and 77 faults, all 117 rules held with cases, and 96 of 96 spoilings were noticed.
`in-order` had 19,098 pairs. The watcher's bug is not mended, and this run's six silences did not meet it.

That model also read the mend, and found two things that are open.

- A body is reserved for only if it may take over 100 ms on its way, and that should now be 50. On a link of 10 MB/s, one of 0.5 to 1 MB could be passed at every try.
- The margin is thin: 50, 20 and 25 ms make 95. A pipelined request has 60, 25 and a tick, which is 89 ms on this kernel, and 105 on one whose tick is 20 ms.
