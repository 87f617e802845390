# One line, and one queue for RAM

2027-01-10. Status: in use.

A node let in every wake in the end, and shared its RAM afterwards, so no wait had a bound. With slow restores, an overloaded node answered almost nothing.
It now takes on work up to twice its RAM, orders its waiters by one key, and puts a wake last that would be refused during its restore.
The price is that a full node refuses wakes, where it used to make everybody stand still. The fault scenarios' slowest requests did not get measurably quicker.

    go test ./internal/policy/schedule ./internal/lab/sim

## The bounds came first

`bounds_test.go` has guests that grow, call each other and meet failing saves, on virtual time. We ran it on the old table before we changed anything.

| property | the old table | the new |
|---|---|---|
| Endless requests keep coming: how many are let in, in the first 13 seeds | 22 to 69 in 15 minutes | twice the RAM's worth: 2 to 9 |
| Growth and failing saves neither flood nor wedge the node | held | holds |
| Chains of up to six calls end, each guest needing most of the RAM | held | holds |
| Goodput at 150% and 200%, with restores of up to 2 s | **0 in ten seeds of 12,** and 30% and 36% | over 92% in all |
| A second crowd that outgrows the node: a request's time after delivery | not run; 19.9 s on the new table without its rule | under 14.5 s |

The model has no grace after a deadline, so it makes the collapse look worse than it is. Its restores have since been made to vary, which is harder.

## Why an overloaded node answered nothing

Four crowds on one slow disk had once brought `thrash` to almost no goodput, for good. We expected capped admission to cure that. **It does not:** no RAM is short in that state.

The line is in order of age, and early refusal lets it grow to twice the requests' wait. So the wake at its head has almost no time left. It has 300 ms of grace, which is enough for a quick restore.
With a slower one, the request is refused during its restore, the guest is saved and closed again, and the next wake is as late. All that work keeps the disk slow.
We have no record of that first collapse, so this is a cause that fits it, and not one that was seen there.

[A real node with fake guests](grants/slow_restores_test.go.txt) had two workers, restores of 1 s, and six requests a second. Each row is one run, of answers in each 10 s. Restores alone allow 25, and wakes from memory add to that.

| table | 0 s | 10 s | 20 s | 30 s | 40 s | 50 s |
|---|---|---|---|---|---|---|
| old | 22 | 19 | 70 | 9 | 6 | 10 |
| new | 23 | 33 | 56 | 25 | 37 | 25 |

| option | verdict |
|---|---|
| A longer grace | Promise 5 allows 1 s in all, and a restore can take longer. |
| Newest first under overload | Not built. It needs a test for overload, and makes a short queue unfair. |
| Refuse a late wake at once | Not built. A wrong estimate would refuse requests on an idle node, and never be corrected. |
| **Put a late wake behind the other wakes** | Chosen. A wrong estimate changes only an order, and nothing changes while restores take under 150 ms. |

The estimate is the second longest of the last eight, doubled. Under overload each wake has just the time that is demanded of it, so a mean would lose half of them.

## The cap

Twelve endless commands on a node with room for two cannot all have a turn every 10 s: the lowerings alone take longer. [KB-27](bugs/KB-27.md) had tried to favour them, and wakes then waited for 45 s. So some must not be let in.

| who counts against the cap | verdict |
|---|---|
| Every awake actor | Sixty guests that only send heartbeats would shut the node, which is [RUN-1](bugs/RUN-1.md). A chain of calls would deadlock. |
| All that want to run, with one wake let past in each 30 s | The queue still grows without bound, only more slowly. |
| **Those that compute or are in a request, and have no call open** | Chosen. The work that holds the cap then depends on no other actor, so it ends. |

That cap shut small nodes for as long as a few builds lasted, so [two more actors may now pass it](breaking-grants.md).
A crowd of guests that compute while they have calls open is therefore not capped, and takes turns as before.

A turn was 2 s and 10 ms for each MiB. It is now three times the actor's last lowering, up to 15 ms for each MiB. With the cap alone, the commands would stand still for 11.6 s, by arithmetic.

## Growth

[A trace](grants/trace.patch) of one starved `ladder` showed what its slow requests wait for. Light requests teach the node a size of 11 to 34 MiB, so four or five audits are delivered at once, and each grows to 270 of the node's 465.

| the four slowest requests, s | on a worker | waiting for one | stopped at its grant | being lowered, and the second after | in the queue |
|---|---|---|---|---|---|
| 16.1 | 2.6 | 3.1 | 3.0 | 1.5 | 6.0 |
| 13.9 | 2.4 | 3.0 | 3.0 | 1.3 | 4.3 |
| 12.6 | 2.5 | 0.4 | 1.5 | 2.0 | 6.3 |
| 10.9 | 2.4 | 3.1 | 3.1 | 1.6 | 0.7 |

They run one after another, as they must, so only fewer deliveries can shorten the last. A request that was lowered for its growth now sets the size at which its template's requests count against the cap, for 2 minutes.
That applies only once every worker has a request, so it idles none. The first crowd still takes the node by surprise.

A grown actor also waits for up to 10 s if sleeping guests will make room once they are saved. It used to write all its memory to the disk that those saves were waiting for. We did not measure that by itself.

For [KB-29](bugs/KB-29.md) we wanted the sentry to stop a guest exactly at its grant. That needs a patch of gVisor, and does nothing for guests on old builds.
A plain time limit lets every waiting actor pass its grant once. A pause that doubles lets the excess grow only with the logarithm of the time, and the machine's own room still stops all.

## The scenarios

**They do not show a gain.** Each figure is one run's slowest call after delivery, in s, on four cores of a machine whose load was 20 to 140. All runs passed, and the limit is 55.
A star marks a run beside which our own builds or simulations used those cores, which befell more runs of the new table than of the old.

| build | `ladder` | `crash-in-move` | `ladder`, starved | `crash-in-move`, starved |
|---|---|---|---|---|
| the old table | 10.9 | 14.5 | 9.2; 19.9\* | 20.8; 18.1\* |
| the queue, the cap and the line | 9.9\* | 15.9\* | 20.7\*; 17.3\* | 23.0\* |
| and a template's reach | 13.1\* | 13.6 | 21.2\* | 30.5\* |
| and large sleepers held back, which is in use | 14.4\* | 11.7\* | 19.7\* | 26.8\* |

The run of 30.5 s showed a hole that the old table had too. Two sleepers that were still in RAM needed no grant, so they took new requests for 10 s while two delivered ones waited for their room. A third did so for 5 s more.
A sleeper that holds over an eighth of the RAM now waits, and is closed, while an interrupted request needs room. We also bounded a turn by the actor's size, since slow lowerings had made turns longer than before.
The 40 to 52 s of [an earlier entry](late-guests.md) did not come back on either table. The late first saves of those scenarios were [the disk's](bugs/CHC-10.md): no request was in progress, and a due save takes no order from the scheduler.

## What the simulator found

With rungs and stepping aside, the simulator hung at once, at one instant of virtual time. Two guests of the same size took turns at being the largest, so each was continued and stopped again without end.
Ties now go by the order of arrival. While we looked for that, we found that the report of a stop left a guest out of the grown ones for one plan, which let the next largest run. A real node had both faults.

**It also says that unasked fills are dear at the target's shape.** These are the p50 and p99 of a wake, in ms, for `torpor sim steady --nodes 4 --workers 30 --active 800 --rate 12`, with one seed.

| a node's RAM | fills as they are | no unasked fill | [fills only with room, or for a guest that uses a third of its memory](grants/crowded-fills.patch) |
|---|---|---|---|
| 3.3 GiB, the default | 291 / 1,168 | 95 / 377 | 173 / 835 |
| 8 GiB | 116 / 1,161 | 84 / 364 | 119 / 1,161 |
| 32 GiB | 63 / 378 | 79 / 326 | 63 / 352 |
| 128 GiB | 46 / 335 | 79 / 328 | 47 / 335 |

Filled guests push the others out of RAM, and their images fill the disk. Without rungs the simulator had hidden that, so its figures for the target are now worse, though the product is not.
At the target's counts, `torpor sim storm --duration 2m` refused nothing and broke no promise. Its bystanders' p99 was 1,129 and the storm's 764, with those fills. `thrash` at those counts had not ended after 6 minutes on shared cores.
We left the rule alone. Three real machines showed the same traffic of images, and were no quicker with fills off, because each fault took 3 ms there. The model's faults are far cheaper, and its costs of a fill and an image are not fitted to a real run.

## What was not replaced

The plan now has eight stages, and the line is sorted by one function in place of five passes. The claimant's and the backlog's states are one.
But the package is no smaller. Each special case of `room.go` is the fix of a deadlock, and we found none that the queue made needless. The ladder's prices, the loading stage and the slices are as they were.
[NEW-21](bugs/NEW-21.md) is a stated limit, and no wake is served that was refused before.
