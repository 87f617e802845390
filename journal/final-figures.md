# The figures of format 6

2027-01-09. Status: a record.

We measured the main workloads in turn with 2e0e3233, on quiet virtual machines of 32 cores. [docs/benchmarks.md](../docs/benchmarks.md) has the results and their commands.
Most requests cost less processor time, and `thrash` is quicker. The tails of the crowd, of `packed` and of `full` have not moved.
**A large Node.js heap wakes with nearly three times the p99 that it had,** and we did not find the cause.

    . journal/final-figures/lib.sh && bench node full --tiers store --wakes 100 --node    # in bash, as root

## The Node.js heap

| `full --node`, 100 wakes | p50 | the five slowest | MiB fetched | CPU ms | the first wake, p50 |
|---|---|---|---|---|---|
| 2e0e3233 | 848 | 973 to 1,096 | 82 | 1,392 | 2,814 |
| 240661e3 | 1,135 | 2,508 to 3,084 | 139 | 2,113 | 1,559 |
| 2e0e3233 | 899 | 1,029 to 1,118 | 83 | 1,494 | 2,640 |
| 11a135f2, on another machine | 1,095 | 2,881 to 3,028 | 159 | 2,210 | 2,011 |

The bytes differ too, so it is not the host's speed. Our guess is that V8 now makes full collections within these 17 wakes of each actor, since one touches 370 MiB.
[A much older commit](heaps.md#where-it-stands) had 127 to 136 MiB and a p99 over 3 s for that reason. We took no trace. The next step is to count the collections under both commits, and to bisect by the bytes fetched.

## The crowd

Each commit had a crowd and warm times of its own. To start one took 566 s at 11a135f2, and 508 at 2e0e3233. RAM for half was 23,590 and 22,403 MiB, since each commit weighs its own actors.
No request went unserved, and no actor was rolled back.

| commit | the eight slowest added times of all three runs | MiB stored for a request | MiB fetched |
|---|---|---|---|
| 11a135f2 | 2,581; 2,551; 2,499; 2,068; 2,003; 1,870; 1,844; 1,618 | 1.3, 1.5, 1.3 | 3.1, 1.8, 1.9 |
| 2e0e3233 | 2,892; 2,611; 2,387; 2,028; 2,019; 1,915; 1,870; 1,790 | 2.4, 2.3, 2.3 | 1.2, 1.6, 0.5 |

[The same commands](quicker-wakes.md) had given pooled p99s of 3,705 at 7bed0365 and 4,769 at 2e0e3233. The cores then waited for their host for up to 580 s in a run, and now for 10 at most.
So **the fall to 1,870 is no gain of ours,** and the earlier gap between the commits did not repeat.
Waits behind other requests had a p99 of at most 6 ms in the newer runs, and running guests have the tail too. So it lies in the tools' own time. We took no profile.

## The fleet's freeze

With the store frozen for 20 s, at 60 wakes a second on 1,000 nodes, nothing was wrong or unserved. The p99 was 36.4 s, and the run counted 630 `not_delivered` and 1,583 `unconfirmed`.
The catalog fell 29.7 s behind, where we had expected 25, and its writer changed eight times. Three nodes lost their leases.
So [the mends](fleet-costs.md) end the stall, but the slowest request still waits 18 s longer than the freeze. We did not run the loss of a zone again.

## Figures that these replace

| workload | then | now |
|---|---|---|
| `packed`, p99 | 630 at 1f8e219e, on 20 cores and beside `thrash` | 309, alone on 32. That is no gain, since 2e0e3233 has 319 there |
| `thrash` at a quarter and at half of the capacity, p99 | 491 and 386 at 1f8e219e, on 12 cores | 261 and 378 |
| `full` over stock gVisor's speed | [5.3 to 6.1 times](baseline.md), on 8 cores | 4.6 and 4.7 times, on 32 |
| `full` over d3ad3e5's speed, at p50 | 2.6 times, with four actors | 2.7 and 2.8 times, with six |

## What the runs do not show

- We meant to make three runs of everything, and only the crowd has them. We had guessed 100 s for a run of `full`, and it takes 200, of which the load is 33.
- Our time limit struck 7 of the 13 runs of `full`, during or just after the final comparison of every byte. Four of the five runs of the new code were among them. Their answers had all been checked, and none was wrong.
- A p99 of `full` is the second worst of 100 wakes, and one of `thrash` is its step's worst request.
- `full` and `--scatter` ran on 240661e3, before the last fixes.
- The tools ran only on 2e0e3233. A second run had ratios of 4.5, 5.6 and 2.2, but a busy host, so the page leaves it out. [more-tools.patch](final-figures/more-tools.patch) adds process starts and `grep -r`, and has never run.
- We did not run `requests`, the storms, or the fleet at 600 wakes a second again. The page keeps their last figures.
- There is no figure of format 6 for the highest rate of `packed --no-hold`, for `packed` during a backup, or for a wake over a capped link.
