# The hundredth again

2027-01-10. Status: the record of a run. It missed every target for speed, and no answer was wrong.

We played the old build and the new one in turn, on one fill of [the hundredth](hundredth.md), on 56 real machines.
**The steady p99 was 9.7 to 16 s with the new build, and 26 s at best with the old. The target is 0.5, and the floor about 0.2.** The median was 0.9 to 1.2 s, against 1.4 to 2.5.
With three workers a node, the median was 0.6 s and the p99 5.8. The storm showed no clear gain. The slowest requests now wait behind their own actor's, or share a node's one worker.

    bin/torpor bench full-count size --hundredth --plan build/plan --cores 4 --disk 24GiB     # then set "stores" to 36

[The benchmark's page](../internal/lab/bench/README.md#a-hundredth-at-the-real-size) has the steps.

## The question

This was written before the run. [The hundredth](hundredth.md) had a p99 of 14 to 22 s. Three of its causes have been mended since:
[a stray goes home](going-home.md), [a crowded node fills less and prices a far sweep by its link](crowded-fills.md), and [an old actor's sweep is quicker](aging.md).

**Do those mends bring the steady p99 and the storm's towards 500 ms on real links and disks? What is each build's figure on the same fill, and what is the next bottleneck?**

One machine cannot answer it. It cannot hold 592 actors of 1.4 GB, and its links are imitated. Three real servers tried the fills without the rule for strays, and a third of all nodes is then an actor's home.
The disks decide the smallest cluster, so it has the first run's 56 machines, and the figures compare.

## How it was run

Old is 2b737610, and new is cf96327e, which also has [room for the next wakes](room-for-wakes.md). Each ran with its own store server. The run cannot say what each mend gains by itself.
The members and the client always ran the new build. The old build made the fill. Its program was stamped 25298705, which differs from 2b737610 only in the members' code.
The machines, the layout and the actors were [as before](hundredth.md#the-machines). After the audit, six links carried 41 to 203 MB/s over one connection, and 50 to 373 over four. A round trip took 1.8 to 6.9 ms. That is slower than in the first run.

- Every load but the seventh began with restarted nodes, and so with empty RAM. Each had its own draw of traffic, in which 25 to 39% of the steady requests were for Node.js.
- **Order matters.** Actors stay where the last load left them, they age, and the new build always ran second. The near share by minute is given for that reason.
- **The hosts took 9 to 18% of the servers' time,** where they took 3% in the first run. We replaced two servers and two stores that lost 22 to 35% before the fill.
  But the loss wandered from machine to machine. From the third load on, one server lost over half of its time in all loads but the eighth. So compare within a pair, rather than with the first run.

## Three steady minutes

Times are in ms, with the hold taken off. A p99 is about the 15th worst request. A request is given up after a minute. The rungs are `running`, `memory`, `disk` and `remote`.

| load | build | requests; unserved | p50; p90; **p99** | `remote`: p50; p99 | the floor's p99 | rungs, % | near by minute, % | stolen from servers: mean; most | from stores |
|---|---|---|---|---|---|---|---|---|---|
| 1 | old | 1,476; 0 | 1,392; 6,571; **25,700** | 1,798; 25,700 | 255 | 24, 45, 15, 16 | 39, 31, 28 | 9%; 28% | 7%; 41% |
| 2 | new | 1,427; 0 | 861; 3,398; **11,540** | 1,227; 9,384 | 225 | 14, 47, 13, 26 | 61, 84, 79 | 10%; 26% | 8%; 39% |
| 3 | old | 1,410; 30 | 1,680; 9,851; **never** | 2,257; 25,450 | 415 | 23, 46, 18, 11 | 21, 25, 29 | 11%; 59% | 10%; 39% |
| 4 | new | 1,428; 0 | 1,153; 5,357; **15,960** | 1,670; 18,187 | 190 | 21, 45, 14, 20 | 59, 74, 79 | 13%; 57% | 9%; 31% |
| 5 | old | 1,410; 9 | 2,531; 17,317; **55,006** | 2,838; 38,121 | 344 | 23, 42, 21, 13 | 36, 24, 28 | 14%; 57% | 11%; 37% |
| 6 | new | 1,418; 0 | 1,080; 3,851; **9,650** | 1,289; 6,392 | 213 | 18, 43, 11, 27 | 60, 70, 66 | 13%; 58% | 8%; 34% |
| 8 | new, three workers a node | 1,414; 0 | 595; 2,267; **5,824** | 1,476; 8,246 | 231 | 37, 33, 20, 11 | 90, 96, 90 | 13%; 40% | 9%; 30% |

**The new build won every pair, with about equal losses to the hosts.** The old build did not keep the places that the new one had left it: it was as far in its first minute as ever.
The eighth load had the same RAM as the others, and its floor is that of 16 workers. It has no old load beside it. The first run's figures with three workers were 637 and 6,324, on quieter hosts, so it shows no gain by itself.

| p50; p99 of the served requests, by what their server lost to its host | old | new | new, three workers |
|---|---|---|---|
| under 5% | 1,370; 23,913 | 816; 6,663 | 342; 4,257 |
| 5 to 20% | 1,893; 34,320 | 1,042; 11,690 | 587; 5,601 |
| over 20% | 3,373; 55,132 | 1,956; 24,772 | 1,033; 11,893 |

So the hosts explain about half of the new p99, and **quiet servers miss the target by eight times or more.**

| for a request, in each load | old | new | three workers |
|---|---|---|---|
| `costly` fills | 0.28, 0.27, 0.27 | 0.09, 0.09, 0.09 | 0.12 |
| MB of images written | 73, 68, 69 | 26, 30, 29 | 36 |
| MB loaded ahead | 139, 132, 141 | 75, 92, 79 | 84 |
| faults of memory | 288, 176, 218 | 128, 122, 127 | 133 |
| faults of files | 174, 319, 431 | 135, 177, 192 | 232 |
| sweeps | 0.04, 0.03, 0.05 | 0.07, 0.10, 0.07 | 0.08 |
| preemptions | 3.0, 3.6, 4.4 | 2.0, 2.6, 2.4 | 0.2 |
| MB stored | 3.0, 3.0, 3.2 | 3.6, 4.1, 3.9 | 3.5 |
| refusals, in the whole load | 49, 231, 221 | 4, 24, 2 | 1 |

The gain has a price: the new build stored a quarter more for a request, and woke nearly twice as many from `remote`, as going home does. Its servers were still idle for over half of the time.

## The storm

Both storms are of the new build. The first run's are beside them, on older builds and quieter hosts. A storm's p99 is its second worst request.

| | requests; unserved | p50; p90; p99 | near | the floor's p99 | stolen from servers | the first run: p50; p99 |
|---|---|---|---|---|---|---|
| load 7: the steady minute before | 464; 0 | 1,879; 8,899; 24,399 | 62% | 244 | 18%; 60% | |
| **the first storm's bystanders** | 707; 4 | 4,214; 23,659; **53,703** | 49% | 244 | 18%; 60% | 4,871; 55,756 |
| **the first storm** | 160; 9 | **25,239**; 51,406; never | 51% | 244 | 18%; 60% | 18,770; never |
| load 9: the 20 s before | 186; 0 | 1,068; 3,289; 21,124 | 48% | 262 | 7%; 54% | |
| the second storm's bystanders | 687; 0 | 2,072; 9,560; **31,574** | 57% | 262 | 11%; 54% | 2,478; 19,452 |
| the second storm | 160; 0 | **2,928**; 14,476; 32,774 | 45% | 262 | 11%; 54% | 5,051; 37,739 |

**The mends did not clearly help a storm, and this run cannot exclude that they harm one.** We meant to play the old build's too, in place of the thrash. We gave its command too late, and no time was left for either.

**In both runs the first storm was far slower than the second.** The first run changed its scheduler between the two, so it was easy to credit that. Here the build was the same.
The hosts do not explain it: on servers that lost under 10%, the medians were 23.5 s and 2.4. The second storm's actors had been woken twice more, the last time minutes before, and its nodes had just been restarted. We do not know which matters.

## Where the time goes

A stage's cell has its mean in the typical requests (p45 to p55), and then in the slowest hundredth of those served. Each build's three steady loads are taken together.

| | requests | p50; p99 | in a queue | lease and restore | the guest's work and faults | stalled in its hold | the gate, hops and retries |
|---|---|---|---|---|---|---|---|
| **old** | 4,296 | 1,744; 56,519 | 241; 6,857 | 68; 62 | 1,069; 8,101 | 333; 2,952 | 24; 31,398 |
| old, near | 1,245 | 920; 19,181 | 167; 4,790 | 50; 149 | 454; 4,850 | 233; 5,413 | 23; 9,744 |
| old, far | 3,012 | 2,212; 45,974 | 407; 7,529 | 59; 43 | 1,419; 7,247 | 309; 3,675 | 24; 32,832 |
| **new** | 4,273 | 1,012; 12,677 | 85; 3,844 | 89; 101 | **632**; 4,670 | 188; 2,650 | 23; **7,571** |
| `running`, near | 433 | 561; 13,013 | 101; 3,864 | 10; 10 | 340; 1,210 | 91; 3,577 | 24; 9,457 |
| `running`, far | 319 | 2,726; 19,111 | 1,009; 7,276 | 8; 14 | 1,532; 8,267 | 183; 766 | 26; 8,392 |
| `memory`, near | 1,584 | 582; 8,230 | 32; 2,759 | 12; 24 | 350; 3,672 | 164; 2,934 | 25; 3,545 |
| `memory`, far | 344 | 1,545; 17,011 | 163; 6,111 | 20; 18 | 1,180; 1,224 | 145; 813 | 21; 17,578 |
| `disk`, near | 436 | 1,136; 8,625 | 61; 243 | 64; 111 | 801; 8,745 | 191; 3,321 | 25; 40 |
| `disk`, far | 118 | 2,031; 16,129 | 49; 388 | 116; 64 | 1,656; 15,489 | 183; 786 | 20; 30 |
| `remote`, near | 543 | 834; 7,362 | 45; 2,863 | 181; 333 | 441; 1,622 | 149; 2,570 | 22; 7,723 |
| `remote`, far | 496 | 1,952; 12,903 | 163; 288 | 204; 448 | 1,439; 9,245 | 128; 4,649 | 22; 2,428 |
| Python | 2,886 | 898; 11,636 | 70; 4,442 | 90; 60 | 526; 4,326 | 188; 2,726 | 22; 5,187 |
| Node.js | 1,101 | 1,203; 14,284 | 183; 4,531 | 72; 23 | 734; 3,667 | 194; 1,187 | 22; 11,760 |
| Node.js, collecting | 286 | 1,852; 19,452 | 143; 4,489 | 44; 421 | 1,326; 11,216 | 280; 381 | 21; 7,719 |
| **new, three workers** | 1,414 | 599; 5,824 | 26; 3,228 | 62; 172 | **439; 4,858** | 46; 333 | 29; 841 |
| three workers, near | 1,299 | 536; 4,645 | 23; 1,402 | 51; 142 | 385; 4,901 | 44; 337 | 29; 43 |
| three workers, far | 115 | 2,194; 15,417 | 182; 6,434 | 127; 12 | 1,821; 4,134 | 12; 119 | 22; 6,051 |
| the first storm | 160 | 25,566; never | 1,355; 3,001 | 242; 530 | 14,180; 47,165 | 6,722; 7,350 | 688; 45 |
| its bystanders | 707 | 4,214; 53,703 | 1,443; 5,009 | 115; 150 | 1,728; 7,242 | 836; 7,166 | 38; 33,018 |
| the second storm | 160 | 3,054; 32,774 | 539; 334 | 200; 170 | 1,798; 32,014 | 457; 298 | 27; 34 |
| its bystanders | 687 | 2,072; 31,574 | 428; 6,631 | 109; 11 | 1,193; 2,000 | 323; 5,252 | 27; 19,638 |

These medians take the next rank up from the report's. Below, the same requests are sorted by what overlapped them. A slow request is likelier to overlap another, so the last two rows flatter a lone one.

| requests: p50; p99 | old | new | new, three workers |
|---|---|---|---|
| it came while its actor had an earlier one | 1,131: 6,097; 53,292 | 566: 3,264; 25,638 | 73: 1,885; 18,082 |
| else, its node served another actor meanwhile | 2,320: 1,622; 18,237 | 2,334: 1,239; 9,384 | 884: 802; 5,913 |
| else, it was alone | 806: 578; 3,950 | 1,373: 458; 3,262 | 457: 298; 3,131 |
| alone, near, and on a server that lost under 5% | 139: 327; 1,531 | 330: 273; 1,404 | 160: 223; 1,283 |

## What stands in the way now

| | the measurement | the lead |
|---|---|---|
| 1. A busy stray stays away | Of the new build's 43 slowest requests, 32 came behind their own actor's, and 30 ran far. `running`, far is 7% of the requests, and 16 of those 43 | A stray goes home only from sleep, and one whose requests queue never sleeps. Move it between two requests, or fill it where it is |
| 2. One worker on a node, and one home | Over half of the requests shared their node, and 30% still ran far. With three workers, 8% ran far, and the p99 halved | Mostly this layout's. A real one has 48 workers beside an actor's packs, and has never been measured at this size |
| 3. A wake from `disk` is slower than one from the store | Near its packs, the median was 1,136 against 834, and the guest took 801 against 441. With three workers the two were level | We have not traced it. The rungs may hold different actors, so compare them for one kind first |
| 4. Faults still come one by one | With three workers, the guest's own time is three quarters of the typical request, and half of the slowest. The nodes counted 365 faults for a request, at 1.7 ms each. A lone, near request on a quiet server has a p99 of 1.3 s | No placement cures this. It takes cheaper faults, or more RAM. The faults of files also grow as the actors age, in both builds |
| 5. A first storm | Its guests took 14 s each, while the servers were idle for a third of the time, and a request was preempted seven times | Find what a second storm knows that a first does not |

## What was checked

**None of 15,485 answers was wrong, and at the end every byte of all 592 actors was right.** The builds had replaced each other seven times on those actors.
The checker had no objection to any of the nine loads' histories. No fault was played, and the crowd had no rollback. One judged actor had one, after its guest was told to crash.

Filling took 584 s, and registering 198 beside it. The audit took 492 s. The run held 146 cores for 65 minutes, and cost 158 core-hours.
