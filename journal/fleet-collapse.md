# Why a fleet of 1,000 nodes collapses

2027-01-08. Status: in use. [The mend](#the-mend-that-is-in-use) ends the collapse after an overload or a dead writer, but [not after every store server has frozen](#with-the-nodes-log). The target for the p99 is missed.

At 600 wakes a second, 1,000 nodes with 2,000,000 actors often stopped answering, and stayed so after the load had gone. One takeover of the catalog begins it.
A new writer shows no sign of life while it catches up, so it is replaced, and the next has more to read. After 20,000 revisions one must put a whole snapshot, which the waiters' calls starve.
The rig supplies the first stall. The rest is Torpor's, and a store that refuses for 20 s brings it on at a tenth of the load. No run gave a wrong answer.

    make fleet FLEET="-seed 1 nodes=10 actors=2000000 rest=25s nodes=1000 load=200,5s load=600,24s,writer"

Every run had a virtual machine of 32 cores (AMD EPYC) to itself. Its host took from 0 to 9 of them, and the tables say how many.
**Each row is one run.** The collapse begins by chance, so a run without a takeover says little about a switch. Times are in ms.
A load *gives way* once 4 s of it are unanswered. A request counts as unserved after 45, 20 and 40 s in the three series.

## The chain

This is the run with no switch, at 600 wakes a second, on a quiet host. Each line is a term as the writer.

| began at, s | revisions behind | its check took | what came of it |
|---|---|---|---|
| 3.4 | 1,415 | 581 | replaced |
| 4.3 | 4,296 | 287 | replaced |
| 4.9 | 6,254 | 350 | replaced |
| 5.6 | 8,611 | 628 | replaced |
| 6.6 | 11,785 | 807 | replaced |
| 8.4 | 14,522 | 1,103 | replaced |
| 10.5 | 17,345 | 381 | replaced |
| 12.3 | 19,564 | 1,787 | replaced |
| 15.7 | 24,599 | 1,071 | began a snapshot, which had not ended when the run did |

None of the nine raised the mark once. The load had stopped at 6 s.

1. **The writer stalls for 300 ms, and another node takes over.** A segment takes it 5 ms at the median, and 140 to 270 at the p99.
2. **The new writer is silent while it catches up.** It shows that it is alive during its check, its puts and its snapshots, but not while it waits for its watch.
   etcd sends a watch that is behind 1,000 revisions at a time, with a pause of 100 ms, and the registry makes 3,000 a second. So a mark that is T seconds old takes over 0.3 T to catch up, and the standbys allow 0.3 s or T/8.
   Once a writer has missed that, every later one does. *This is the root.*
3. **Waiting costs more as the mark gets later.** Each waiting node polls the mark, and reads the state every 50 ms as a standby. Reads of the state rose from 1,300 a second to 18,700, and all calls from 6,800 to 21,600.
   Claims are not the trouble: they fell from 300 a second to about none. 15,661 reads took over 250 ms, against 2 in a sound run.
4. **At 20,000 revisions, the writer puts a snapshot first.** On a quiet cluster that takes 28 s. Under the waiters' calls none of six had ended when its run did, about 10 to 75 s later.

The same happens with almost no load. At 60 wakes a second, with half the cores idle, the store refused for 20 s. The next writer was 24,497 revisions behind, and nothing had been answered 48 s after the store came back.

## The switches

[switches.patch](fleet-collapse/switches.patch) applies to 4d06559d. `TRIAL` names some of these, and `test/fleet/trials.sh` runs them.

| switch | what it does |
|---|---|
| quiet | No takeover from a writer that has been silent for under 10 s. |
| fast | The writer has the registry's priority, and four threads. |
| hold | A member makes its waiters' claims, and holds their calls until the mark has risen. |
| few | Only eight nodes stand by. They hurry only for their own callers, so they seldom do. |
| alive | A new writer shows that it is alive while it catches up. |
| noverify | A new writer does not read the whole catalog. |
| unshared, nogc | The nodes do not look for copies of the folder; they collect no garbage. |

The first series was `nodes=10 actors=2000000 rest=20s nodes=1000 rest=15s load=300,15s load=600,40s`, on a busy host.

| switches | at rest: calls/s, % of a core a node | 300/s: p50, p99 | 600/s: p50, p99 | takeovers | cores taken | what else |
|---|---|---|---|---|---|---|
| none | | | | | most | No result: it ran out of time before its loads. Nor did a run for a profile reach 600/s. |
| quiet | 3,538, 0.62 | 55, 202 | 1,605, 9,555 | 0 | 5.0 | Gave way after 10 s, and served all. The mark fell 0.9, 2.4 and 7.4 s behind, at 7,000, 10,000 and 14,000 calls/s. |
| fast | 3,571, 0.91 | 251, 3,902 | | 9 | 6.9-8.9 | Collapsed at 300/s: 355 unserved, 10,025 calls/s, 45 s behind. |
| hold, few | 2,004, 0.31 | 44, 164 | 125, 1,066 | 1 | 3.8 | 7,015 calls/s, at most 0.9 s behind. |
| hold, few, quiet, fast, unshared | 2,113, 0.34 | 62, 305 | 218, 1,483 | 0 | 5.8 | 6,488 calls/s. |

The second began each run from a copy of one registry and store, and was `nodes=10 nodes=1000 rest=6s load=200,6s load=600,30s`. The host took at most 0.4 cores. At 200/s every p99 was 41 to 77.

| switches | 600/s: p50, p99 | takeovers | most behind, s | calls/s | % of a core a node | what else |
|---|---|---|---|---|---|---|
| none | collapsed at 3 s | 9 | 24 | 15,809 | 1.81 | 2,398 unserved |
| noverify | collapsed at 18 s | 11 | 26 | 14,467 | 1.80 | 2,395 unserved. One of the 11 raised the mark. |
| alive | 107, 807 | 0 | 0.7 | 6,917 | 1.67 | With no takeover, the switch did nothing. So this is the code as it is, in a lucky run. |
| hold | 51, 540 | 0 | 0.3 | 6,805 | 1.57 | |
| few | 32, 356 | 0 | 0.4 | 5,612 | 1.32 | |
| hold, few, alive, noverify | 40, 170 | 0 | 0.1 | 6,268 | 1.31 | |
| the same, under a profiler | 35, 163 | | | | | |
| the same, with unshared, nogc | 23, 90 | 0 | 0.2 | 5,089 | 1.14 | |

With `hold` the writer served about 500 claims in a run, and without it 1,500 to 4,000. We expected fewer, but not so few, and did not find out why.

The profile of 200 nodes has no hot spot. System calls take 21% of their time, Go's scheduler 15%, TLS handshakes 13%, the actors' own loops 8%, Go's collector 5%, and the garbage collector's listings of the catalog 3%.

## A first mend

It has four parts, which were timed only together.

- A new writer shows that it is alive for as long as its watch advances.
- It catches up on as many as 200,000 revisions, if there are ten actors for each. A patch has etcd send 10,000 at a time.
- A member holds a waiter's call until the mark has risen, in place of the polling.
- Only eight nodes watch the writer closely, and they do so for everybody's claims.

Both sides had [timeline.patch](fleet-collapse/timeline.patch), which applies to 1705b897. The host took at most 1.3 cores, but 3.7 in the first cell.

| load | as it is | with the mend |
|---|---|---|
| `600,30s` | Collapsed: 2,395 unserved, 44 s behind. | All served, but it gave way at 24 s. p50 378, p99 3,804, 8 takeovers, 3.4 s behind. |
| `600,24s,writer` | Collapsed at the kill: 2,397 unserved, 83 s behind. The killed node could not start again. | All served. p50 560, p99 5,301, 10 takeovers, 2.6 s behind. The mark rose 0.4 s after that takeover. |
| `1200,10s`, then `600,12s` | Collapsed: 4,797 unserved, 44 s behind. | Gave way at 5 s, and had served all 10 s later. The next load had p50 202, p99 1,680. |
| `60,80s,store` | Collapsed: 2,000 unserved, 69 s behind. | All served. The mark rose 1.4 s after the store was back, from 22,798 revisions behind. |

**So the mend ends the collapse, and does not meet the target.** Two things are left.

- Its eight standbys replace a writer that is only short of a core, every 3 s or so. Each takeover stops the mark for 0.2 to 1.6 s, and the new writer then reads the whole catalog for 4 s on its one thread, which invites the next.
  The runs with no takeover had a p99 of 90 to 807. Try next: more patience with a writer whose node is alive, and no such reading just after a takeover.
- Calls still rise while the mark stands still: from 4,000 a second to 12,200 in the store's outage, and to 21,400 in the overload. By the code, the waiters for the mark can make only about 2,000 of those. The rest are probably those of `awaitInterim`, where each caller reads the state every 100 ms once a writer has reported trouble. We did not count them.

## The mend that is in use

It is the first mend, and six more parts. They were timed only together, so the last column is by the code.

| part | why | what it changes |
|---|---|---|
| A writer whose node has a lease gets 1 ms of patience for each node. | It is best to wait about as long as a takeover costs. | 1 s in place of 0.3 s, with 1,000 nodes. A frozen writer costs that much more there. |
| A writer whose median segment takes over 100 ms hands over, and leaves that pace in the registry. The next does so only at twice that. | A slow writer showed progress, and so was never replaced. Standbys cannot tell it from a slow store. | One needless handover if all are slow, and one more for each doubling. |
| The writer reads its catalog at 2 MiB/s. | To put the reading off would only have moved the stall. | The 4 s of work are spread over up to a minute, and damage is found that much later. |
| The callers on a node share a failed interim segment, for 10 ms for each node. | Each made its own check and listing. | At most 100 tries a second in the cluster. |
| A holder's step makes its claim in the same transaction. Segments begin 20 µs apart for each node. | The claim came only when an answer was ready, or after up to 100 ms. | Two writes to the registry in a row in place of three, and the put overlaps the wake. |
| Sixteen nodes collect garbage. | Each scan lists the catalog. | 16 listings a second in place of 100. |

The fleet now has nine real store servers in place of its folder. They and their TLS take about four more cores of the same 32, so these rows cannot be compared with those above.
Each is one run of `-seed 1 -keep DIR nodes=10 nodes=1000 rest=3s load=200,5s`, and then the loads in turn. The host took at most 0.2 cores. Neither commit has the node's log.

| commit | load | p50, p99 | takeovers | most behind, s | calls/s | what else |
|---|---|---|---|---|---|---|
| 4a969e33, the mend | `200,5s` | 35, 108 | 0 | 0.9 | 4,749 | |
| 4a969e33 | `600,25s` | 1,671, 4,774 | 1 | 2.7 | 7,110 | Gave way at 8 s. |
| 4a969e33 | `1200,12s` | 4,913, 14,468 | 3 | 4.7 | 7,306 | Gave way at 4 s. 337 were refused as `unconfirmed`. |
| 9acfd827, with [named servers](catalog-servers.md) | `200,5s` | 27, 59 | 0 | 0.9 | 3,816 | |
| 9acfd827 | `600,25s` | 1,398, 5,675 | 3 | 3.2 | 7,203 | Gave way at 13 s. |
| 9acfd827 | `1200,12s` | 4,467, 8,667 | 2 | 4.0 | 8,605 | Gave way at 5 s. |
| 9acfd827, a second run | `600,24s,writer` | 1,180, 11,612 | 4 | 1.7 | 7,504 | Gave way at 23 s. 24 starved nodes lost their leases. |
| 9acfd827, that run | `600,32s,slow` | 488, 3,043 | 5 | 2.9 | 8,744 | |

**Every request was served in the end, and no answer was wrong.** The calls stay under 9,000 a second in an overload, where they reached 21,400.
**The target is missed, because the machine is full at 600 a second.** The nodes take 16 cores, of which 6.4 go on doing nothing, the registry 7, and the store 3.
A wake costs about 16 ms of the nodes' time, so 1,200 a second would need over 40 cores.

### With the node's log

These are three runs of 3f659845, begun in the same way. The host took 0.4 to 1.7 cores, and 3 to 6 were idle, so the machine was full even at 300 a second. No answer was reported wrong.

| run | load | p50, p99 | takeovers | most behind, s | calls/s | what else |
|---|---|---|---|---|---|---|
| 1, store servers | `200,5s` | 67, 524 | | | | Run 2 had 29, 77, and run 3 had 28, 53. |
| 1 | `300,12s` | 84, 1,145 | 0 | 0.9 | 5,458 | |
| 1 | `600,25s` | 1,256, 7,053 | 1 | 3.2 | 7,682 | Gave way at 9 s, and served all. |
| 1 | `1200,10s` | 7,161, 13,328 | 2 | 8.2 | 8,309 | Gave way at 4 s, and served all. |
| 2, store servers | `300,16s,writer` | 104, 2,254 | 1 | 2.4 | 4,321 | |
| 2 | `300,32s,zone` | 587, 11,856 | 3 | 8.2 | 7,311 | Gave way at 16 s, and served all. |
| 2 | `60,80s,store` | 28, 9,262 | 6 | 64.9 | 7,728 | **1,984 were still open when our time limit ended the run,** and the rig counts those with the wrong ones. |
| 3, a folder | `600,25s` | 838, 3,123 | 3 | 2.5 | 7,531 | |
| 3 | `600,16s,writer` | 3,113, 6,966 | 3 | 5.3 | 7,248 | Gave way at 9 s, and served all. |

**After all nine servers had been frozen for 20 s, the mark stood still for at least 45 s more.** The registry's calls did not run away, but the nodes took 17 cores at 60 wakes a second.
We suspect handshakes: each node pings each silent server four times a second, and each ping of a frozen server opens a connection. That is not shown.

The folder's row at 600 is no better than the first mend's. So the six parts have shown no gain in the p99 on a full machine. Two writers stopped by themselves in that load,
probably for being slow, and a handover does not help when every node is short of a core.

## What is the rig's

- **The first stall.** At 600/s the registry takes 8 cores and the nodes 13 to 18, and 3 to 11 are idle. The writer has one thread at the lowest priority, which a real one would not.
  But a real writer dies now and then, and the kill above began the same chain.
- **Probably the p99 of a second in the first series.** Like switches had a p99 of 170 on a quiet host. That run also had `noverify` and `alive`, and no takeover, so the host is not proved to be all of it.
- **The shared folder and its collectors** cost 0.17% of a core a node, 1,200 calls a second, and half of the p99 of 170. Store servers have costs of their own, which no run had.
- **About three cores stay idle** even in a collapse, with none taken by the host. We did not find out why. Read three idle cores as a full machine.

## Wrong guesses

- That the new writer's reading of the whole catalog was the cause. The fleet collapsed without it.
- That a faster writer would be enough. It collapsed at 300/s, though on the busiest host.
- That the waiters' claims feed the lag. It is their reads.
- That takeovers are all of it. With none, on a busy host, the reads alone made it give way.
- That `few` showed what eight standbys would do. It had all but turned quick takeovers off.
- That the failed saves were a part of it. Sound runs had them too: they were [a bug of the folder](bugs/NEW-880.md).
