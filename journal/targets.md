# The targets

2027-01-05. Status: in use.

Many entries compare a figure with a target, and the targets were spread over all of them.
This page lists every target in one place, and links to the entry that measured it.
It gives no results. [baseline](baseline.md) says which targets for speed were met and which were missed.

    sudo bin/torpor bench full    # and `packed`, `storm`, `thrash` or `workspace`

A *target* is a figure that Torpor should reach, and an entry reports a miss when it does not. A *goal* is a harder figure that we only aim
for. Neither is a promise. The five promises are in [docs/architecture.md](../docs/architecture.md#what-is-promised), and breaking one is a
bug.

[docs/benchmarks.md](../docs/benchmarks.md) describes the benchmarks that the tables name. These words are used below:

- The **warm time** is how long a request takes in a guest that is already running. The **added time** is what a wake adds to that.
- The **floor** is the time to fetch only the bytes that a request touches, plus its warm time.
- An actor's **group** is the three machines that hold its packs.
- **Goodput** is the rate of requests that are answered.

## The target size

Torpor is designed for 2,000,000 registered actors, of which 40,000 are active. They share 1,500 workers on up to 1,000 nodes, and wake 600
times a second. That is 0.4 requests a second for each worker. No test bed of ours is that large. See [machines](machines.md),
[fleet](fleet.md) and [simulator](simulator.md).

## One large actor

The actor of `torpor bench full` has 400 MiB of memory and 1 GiB of files. [baseline](baseline.md) has the results, unless a row links
elsewhere.

| what is measured | target |
|---|---|
| A wake from the store, also with `--scatter` and `--node` | p99 under 500 ms. The goal is 200 ms |
| A wake from the node's disk | p99 under 200 ms |
| A wake from RAM | p99 at most 25 ms above the warm time |
| A request to a running actor | p50 at most 5 ms above the warm time |
| A pause | p99 under 300 ms |
| A wake on another machine of the actor's group | p99 under 500 ms |
| A wake on a machine outside the actor's group | p50 at most 1.5 times the floor |
| The bytes that a wake fetches | at most twice what it touches, which is 53 MiB for `full`. Early entries use 50 MiB |
| The bytes that a sleep stores | at most 1.5 times what changed, plus 1 MiB, which is 7.15 MiB for `full`. An early entry uses 8 MiB |
| A wake and a pause of an actor of four times the size | p50 at most 1.2 times that of the usual size |
| A wake, against [unpatched gVisor](peer-and-floor.md) | 5 times as fast |
| The bytes stored, against unpatched gVisor | 50 times fewer |
| The wake, the reads and the number of packs of an old actor | at most 1.25 times those of a young one. See [compaction](compaction.md) |
| The size of one copy of the store | at most twice the live data |
| The cost of [encryption](encryption.md) and the other work on security | a wake's p99 rises by at most 10% |

## Many actors

[baseline](baseline.md) has the results, unless a row links elsewhere.

| what is measured | target |
|---|---|
| `packed`, with many more actors than workers | p99 under 250 ms, or under 500 ms on links of 75 MB/s. No request is refused |
| `packed --no-hold`, the most wakes that are served at a p99 under 500 ms | 2 a second for each core. See [small-wakes](small-wakes.md) |
| The growth of that rate of `packed` with more machines | at least 85% of linear. See [machines](machines.md) |
| `storm`, the actors that are not part of the storm | p99 under 500 ms |
| `storm`, the cold actors | all are served within 10 s of the storm's end |
| `storm` on a saturated store | goodput of 90% of what the store's link allows, and no refusal is late. See [admission](admission.md) |
| `thrash`, at twice the cluster's capacity | goodput of 90% of its peak, and at most 5% of the time spent saving |
| A node is killed or stalls: its actors | served again within 6.5 s. See [verify](verify.md) and [drain](drain.md) |
| A node is killed or stalls: the other nodes' actors | p99 under 500 ms |
| Through E2B's SDK, a create and its first command, with 20 at once | p99 under 500 ms. See [e2b-speed](e2b-speed.md) |
| Through E2B's SDK, a command in a sleeping workspace | p99 under 500 ms |
| The simulator's prediction of a real run | within 25%. See [simulator](simulator.md) |

## A real coding workspace

These targets came last. Each is judged by three runs, with the worst reported too, in turn with commit 9f51070.
[workspace](workspace.md) has the results.

| what is measured | target |
|---|---|
| **The main figure:** `workspace --crowd`, with 27 actors for each worker, RAM for half of them, and no `prefetch` calls | added p99 under 500 ms, and p50 under 50 ms, also on four real machines |
| `workspace --crowd`, with a `prefetch` call 1 s before each request | added p99 under 150 ms |
| `workspace` from the tier `disk`, where it holds at most 100 MiB of RAM | added p50 under 250 ms, and p99 under 500 ms |
| `workspace` from the store, on a machine of its group, with a cold page cache | added p50 under 300 ms, and p90 under 500 ms. The goal is a p99 under 500 ms |
| A restore with 10,000 watched files | under 80 ms. See [watched-files](watched-files.md) |
| `full --node` and `full --scatter` from the store, with six actors and three wakes a second | p99 under 500 ms, including full garbage collections |
| `full` from the store | p99 under 200 ms |
| `full` from the tier `disk` | p99 under 150 ms |
| The CPU time of one wake and sleep of `workspace`, above that of its warm call | half of that at commit 9f51070 |
| `packed --no-hold` | 2 wakes a second for each core, at a p99 under 500 ms |
| `git status`, `rg` and `gcc` in an actor that is awake | two thirds of their time at commit 9f51070 |

## A coding agent inside the actor

[agents](agents.md) measured these with `torpor bench agents`.

| what is measured | target |
|---|---|
| 27 agents for each worker, a quarter of them in mid-turn | a turn's p90 within 1 s of having a worker each, and no call repeated |
| A word's lag from the model to the client, beside tools that compute for 14 s | p99 under 1 s |
| The cost of a turn | at most 5 CPU-seconds, and 12 MiB stored |
| A hang-up, a drain or a rolling restart in mid-turn | no call repeated, and no turn stalled |

## Nothing confirmed is lost, and nobody is locked out

These targets are about behaviour, and tests check them.

| situation | target | entry |
|---|---|---|
| A guest makes its own network namespaces | Their listeners and connections survive a sleep | [network-namespaces](network-namespaces.md) |
| A process in a guest leaks memory | The largest process is killed, the actor's output says so, and nothing is rolled back | [out-of-memory](out-of-memory.md) |
| An actor's memory cannot be restored | The restore fails quickly with an error that names `reboot`, and a reboot keeps the files | [reboot](reboot.md) |
| CPython's tests and stress-ng run in an actor that is dropped and moved every second | They give the same results as with no sleeps | [suites](suites.md) |
| A registry member has an old or empty disk | It catches up before it votes, answers or deletes packs | [member-rejoin](member-rejoin.md) |
| Every registry member is lost | One command rebuilds the registry from the store, with no backup, reading only metadata. It finds every checkpoint that was reported complete | [catalog](catalog.md) |
| The join secret must be changed | The stored data stays readable | [data-key](data-key.md) |
| The store is full or absent | An actor whose save is overdue gets no more requests, the error names the cause, and the cluster recovers within two minutes of deletions | [full-store](full-store.md) |
| An orderly restart breaks off a timer's call | The timer fires again | [timers](timers.md) |
| A node's clock is wrong, or the cluster has a long outage | No E2B sandbox is deleted early | [service-clock](service-clock.md) |
| A put fails, but its copy reads back | Repair does not count that copy | [full-store](full-store.md) |
| The machine is starved of CPU time | Refusals still come within 1 s after their wait | [starvation](starvation.md) |
| A bug is planted in any step that a promise rests on | A test catches it | [planted-bugs](planted-bugs.md) |
| The host has only cgroup v2 | `make demo`, the attacks and one fault scenario pass | [cgroup2](cgroup2.md) |
