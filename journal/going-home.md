# A stray goes home

2027-01-10. Status: in use. It has not run at the real size.

In [the hundredth](hundredth.md), an actor that had once woken away from its packs stayed away, and two requests in three ran far.
A node now measures what each request of a large actor waits for. It releases a stray that waited long, and declines its next wake.
In a simulation of that run, the median fell from 1,400 ms to 490, and the p99 from 13 s to 5. On a small real cluster both halved over slow links, and did not clearly change over quicker ones.
We expected the cure to be a longer wait for the near worker. **That alone often made the tail worse,** so it applies only where straying has been seen to cost over half a second.

    torpor sim steady --active 432 --registered 2000 --rate 6.4 --nodes 16 --workers 16 --cores 4 --apart 2 --duration 12m \
        --node-memory 2500MiB --node-cache 2GiB --disk 400 --restore 80ms --load 150ms --warm 70ms \
        --round-trip 3ms --link 1.2 --working-set 130MiB --faults 250 --file-faults 150
    go test ./internal/router -run 'Stray|OnlyHome'

## The problem

A router asks the last node first, and that node declined only if it had nothing of the actor. So one busy moment at home moved an actor for good.
Its saves still go home, since a pack's servers follow from its owner. So a stray never becomes near where it is.

The requests that were refused and sent again had waited behind their own actor's. An actor takes one request at a time, the traffic does not wait for answers, and `Torpor-Wait` is 10 s.
A far collection took up to 40 s. So the refusals are promise 5 at work, and only quicker requests cure them. In the simulation they fell from 52, 31 and 40 to 1, 0 and 1.

The roofline is a request's time beside its packs, with a free worker. An only home of one worker is busy for a third to a half of the time, so each policy pays either by straying or by sharing that worker.

## The designs

These figures are **simulated,** for three seeds. Each cell is the median of their p50s in ms, the range of the p99 in seconds, and the share of requests that ran far.
[designs.patch](going-home/designs.patch) has the designs, on the commit that added `--apart`. They apply to every actor, and only the last row measures anything.

- *Slow links* is the command above. We chose its sizes by hand, and it gives about the real run's p50 and p99. A far wake adds about 2 s.
- *Fair links* has 2 ms, 1.6 Gbit/s, a working set of 80 MiB, and 150 and 75 faults. A far wake adds about 0.7 s.
- *Quick links* has the simulator's default actors and links, on 60 nodes of one worker, with `--apart 2`. A far wake adds about 0.2 s.

| design | slow links | fair links | quick links |
|---|---|---|---|
| As before | 1,417; 12.1 to 13.4; 40% | 542; 3.3 to 4.2; 43% | 280; 0.52; 55% |
| A stray goes home | 522; 4.8 to 6.4; 8% | 367; 3.0 to 3.7; 7% | 289; 0.52 to 0.53; 35% |
| Only a wait of 1 s at home | | 387; 4.4 to 5.0; 4%, in 20 minutes | 273; **2.6 to 3.1**; 0% |
| Both | 492; 4.5 to 5.8; 1% | 371; 4.1 to 4.3; 0% | 274; **2.5 to 3.1**; 0% |
| Both, with a wait of 300 ms that preempts nobody | 483; 4.5 to 5.3; 4% | 353; 3.5 to 3.8; 5% | |
| Both, with no wait if another actor waits | 502; 4.4 to 4.9; 4% | 361; 3.2 to 3.9; 3% | |
| **That, by measured costs, with the last node asked again** | 488; 4.4 to 5.0; 4% | 362; 3.2 to 3.7; 5% | 279; 0.51 to 0.54; 34% |

- **Going home is most of the gain.** It costs one wake from packs, and ends a cost that every later request paid.
- **A wait is not just a wait.** A request that waits for over a slice preempts the busy guest, and both then run at half speed. So the wait's length hardly matters, and a long tool's time doubles.
- **A wait by the actor's size lost.** An actor of 400 MiB on quick links had five times the p99. The cost lies in the link and in what the actor touches, so it has to be measured.
- **A crowded home must let go.** With 10 wakes a second on fair links, the p99 was 6.0 to 7.2 s with no wait, and 8.0 to 10.9 with a plain one.
- With three homes for each actor, a wait gained nothing, and going home took the far share from 7% to 1%. So only an only home waits, which needs no word from the router.
- With three workers a node on slow links, the p99 was 2.1 to 2.5 s before, and 1.8 to 2.1 after. A wait that needed no learning gave 1.4 to 1.8.
- The last node is asked again after the homes. Otherwise a stray whose home keeps declining would wake cold on another far node each time. On quick links that took the p50 from 287 to 279.
- An actor that touches 10 MiB was unchanged, and so was `thrash`. The bystanders of a storm had a p50 of 458 in place of 654. Those of a stall had a p99 of 5.0 to 6.6 s, against 4.1 to 8.6.

We did not keep a history in the actor's record. Each node is host to other nodes' strays, so it learns the cost for a template by itself, and nothing stored or sent changes.
The price is that a node needs two to five strays of a template before it waits, and forgets at a restart.

## Real nodes

[run.sh](going-home/run.sh) plays a small hundredth: four servers of one worker, 18 actors of about 180 MB, and one home for each. All ten machines shared five cores of a busy host.
Its kernel has no netem, so [links.go](going-home/links.go) delays the packets. The builds took turns on one fill, and [near.py](going-home/near.py) made the rows.
No answer was wrong. Only the second setting ended with an audit, which found every byte right. A load has 200 to 275 requests, so its p99 is its third worst.

| links; node's RAM; requests a second | build | far | p50 | p90 | p99 |
|---|---|---|---|---|---|
| 5 ms, 50 MB/s; 768 MiB; 1.5 | before | 50%, 67%, 62% | 771, 918, 701 | 2,429, 3,352, 2,227 | 5,558, 7,781, 4,889 |
| 5 ms, 50 MB/s; 768 MiB; 1.5 | after | **25%, 22%, 24%** | **448, 322, 354** | 1,658, 1,227, 1,375 | **2,862, 2,054, 3,119** |
| 2.5 ms, 150 MB/s; 512 MiB; 1.8 | before | 68%, 65%, 70% | 819, 805, 627 | 1,942, 1,593, 1,183 | 3,966, 4,032, 2,147 |
| 2.5 ms, 150 MB/s; 512 MiB; 1.8 | after | 43%, 50%, 54% | 557, 712, 678 | 1,756, 1,782, 1,433 | 7,502, 3,643, 3,493 |

**The second setting showed no gain in the tail, and may show a loss.** We ran it first. Homes were often busy or short of RAM, so an actor that had gone home soon strayed again.
A far wake added only 0.4 to 0.9 s there, and nodes took a minute or more to begin waiting. The first setting has slower links, so that a far wake of these small actors adds about what a real one did.

## What is left

- A stray goes home only from sleep. One whose requests queue stays away.
- A fork's inherited packs are at its source's homes, and its own are at others. It is left alone until most are its own.
- The simulator has no far sweeps, and strays less than real nodes do.

## The question for real machines

**On one fill of the hundredth, does the new build run most requests beside their packs, and what does that do to the p50 and the p99?
Are the slowest requests then the first wakes of strays, or requests that share a worker at home?**

One machine cannot answer it. At a small size a far wake costs about the half second at which a home begins to wait, and the links are imitated.
A restart makes a node forget the cost, and each load begins with the actors where the last one left them. So compare whole loads, and also their second halves.
