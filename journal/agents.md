# A coding agent inside the actor

2027-01-05. Status: in use.

A real coding agent waits for its model for nine tenths of a turn. `torpor bench agents` showed that such a turn cost 12 CPU-seconds and stored 25 MiB,
and that sharing a worker starved its tools. The node now batches a model's words while workers are short, and saves less often while they come.
With 27 agents on a worker, a turn costs 4.0 to 5.4 CPU-seconds and stores 7 to 11 MiB. The worst run misses the target of 5 s. A crash could then undo a minute of a turn, so [that delay has been removed](bugs/CHK-8.md).

    make agents-rootfs && bin/torpor bench agents

[The workloads' page](../internal/lab/bench/README.md#agents-a-coding-agent-inside-each-actor) describes the workload, and [docs/waiting.md](../docs/waiting.md#a-models-words) the two rules.
[waiting](waiting.md) and [waiting-in-the-sentry](waiting-in-the-sentry.md) have the designs that let an actor wait with no worker.

## Before

These are single runs of the product at commit 97109e0, on a shared machine at a load of about 100. The agent is pi 0.73.1.

| 27 agents, 7 in mid-turn, 8 turns | beyond the script, p50 / p90 | turns stalled | CPU for a turn | stored | saves |
|---|---|---|---|---|---|
| a worker each | 0.4 / 0.6 s | 0 | 12.4 s, of which 4.6 in the node | 25.7 MiB | 4.2 |
| one worker | 106 / 241 s | 6 | 14.3 s, of which 7.0 in the node | 21.4 MiB | 4.1 |

With a worker each, on three nodes, all 7 turns whose client hung up stalled, and each repeated a call. A drain with a deadline of 30 s met one turn, and it repeated a call.

Outside Torpor, in a `chroot`, two turns of 38 s cost 2.5 and 2.1 CPU-seconds. The agent took 1.4 and 1.0 of them, the server in front of it 0.6 and 0.5, and the tools 0.5 and 0.6.

The other benchmarks' holds were sleeps, which now need no worker. They compute instead, so their figures from before this day were taken with idle processors.

## Where the bytes went

We recorded the changed pages of 22 saves in mid-turn, and encoded them in several ways. A save had 20 MiB of them on average.

| encoding | stored for a save | CPU | why it lost |
|---|---|---|---|
| zstd's fastest level, in frames of 64 KiB, as today | 4.0 MiB | 65 ms | |
| zstd's default level | 3.8 MiB | 89 ms | It gains 5%. |
| zstd's better level | 3.8 MiB | 203 ms | It gains 6%. |
| frames of 256 KiB | 3.6 MiB | 70 ms | A page fault would read four times as much. |
| frames of 1 MiB | 3.4 MiB | 68 ms | A page fault would read sixteen times as much. |
| equal pages stored once | 4.0 MiB | 65 ms | There were almost none. |
| s2 | 5.6 MiB | 27 ms | It stores 40% more. |
| the difference from the page's last version, if under a quarter of its bytes changed | 1.8 MiB | 29 ms | See below. |

Compaction's copies added a quarter to each save. The sentry's own state was under 60 KiB.

**Differences were the only encoding that would have met the target,** because half of the changed pages have only a few new bytes.
We did not build them. A save would have to keep or read each page's last version, and a page fault would have to read two frames or more.
That slows the wake of every actor, which is the main job, to make a save cheaper.

## Saving less often

A save's size grows little with the time since the last one, because the agent rewrites the same parts of its heap again and again.
So the number of saves decides the bytes. Promise 1 bounds the time only for an acknowledged request, and a stream is acknowledged when it ends.
The node had been stricter: it saved any busy actor every 10 s, and counted a stream from its beginning.

| which work may wait | saves for a turn of 40 s | why it lost |
|---|---|---|
| None, as before | 4.2, measured | It stores 25 MiB. |
| None, but an actor that has not run is not saved | 4.2, measured | An agent that reads words runs 40 times a second. |
| All but the first 10 s of a turn, for a minute | 2.1, by arithmetic | It would store about 15 MiB. |
| All unacknowledged work, for 30 s | 1.8, by arithmetic | It would store about 12 MiB, with no margin. |
| The work of any actor with an outbound call, for a minute | | An install, or a job that reports its progress, would risk a minute's work and gain little. |
| **The work of an actor that is getting a model's words, for a minute** | **1.1, measured** | |

**The price is that a crash can undo up to a minute of a turn,** where it undid 10 s. The loss is announced, and the call in progress would have been lost in any case.
A server that sends small messages and never hears from the guest, such as a feed, looks the same as a model, and has the same effect.

The save waits until there have been no words for 10 s, and not only until the call has ended. The agent closes its idle connection 4 s after a turn.
A save at the very end of the turn would be followed by a second one when the actor went to sleep.

## Batching the words

With waiting actors and no batches, 27 agents on one worker added 2.3 and 2.4 s to a turn at p90. The time was in the tools, and not in the calls.
Each word had its agent continued and stopped, 700 times in a turn. A tool that has used up its slice lets others go first, and there was always another word.

**We had guessed that batches would save no processor time,** because an early prototype that woke the agent less often had saved none.
That prototype still passed each word through both network stacks, and only delayed the guest. So this trial held the bytes in the node instead.
It ran 14 agents on one worker, 7 of them in mid-turn, for 70 s, at a load of about 80, and still saved every 10 s.

| batch | stops in a turn | CPU for the whole phase | beyond the script, p50 / p90 | a word's lag, p50 / p99 |
|---|---|---|---|---|
| none | 615 | 143 s | 0.8 / 3.7 s | 14 / 509 ms |
| 100 ms | 225 | 105 s | 1.0 / 1.3 s | 73 / 426 ms |
| 200 ms | 108 | 95 s | 1.3 / 1.5 s | 128 / 318 ms |

The median rose, because that trial also delayed the end of each answer by up to a whole batch. So a batch now also ends after 50 ms of silence, and a long batch costs a turn no more than a short one.
Nothing is batched while the node has a worker for each busy actor, since a late word is then a loss with little gain.

## With batches of 200 ms

These are three runs of commit 1ebca2c, side by side on a quiet virtual machine of 32 cores (AMD EPYC). Each had 4 cores, with its client and its model. A phase lasted 150 s.

| 27 agents on one worker, 7 in mid-turn | run 1 | run 2 | run 3 |
|---|---|---|---|
| turns in each phase | 34 | 28 | 34 |
| added to a turn, p50 / p90 | 0.41 / 0.72 s | 0.52 / 0.91 s | 0.45 / 0.72 s |
| a word's lag beside long tools, p99 | 300 ms | 299 ms | 307 ms |
| CPU for a turn, in all / in the node | 5.0 / 2.3 s | 5.8 / 2.7 s | 4.8 / 2.2 s |
| stored for a turn | 8.1 MiB | 9.3 MiB | 7.3 MiB |
| CPU for a turn with a worker each, and so with no batches | 7.6 s | 9.0 s | 7.3 s |

Three more runs beside those had 27 agents on three nodes, and 6 cores each. They met 85 hang-ups, 6 turns in a drain and 20 in a rolling restart. No call was repeated, and no turn stalled.

The CPU time missed its target. A profile of the node had no large part left: about a quarter was the embedded registry and calls to it, a seventh saves, and a seventh Go's scheduler.
Much of the rest is paid for each batch, so we doubled the batch to 400 ms.

## Results

These are three runs of commit c73f4d2, with batches of 400 ms, laid out as the last ones were. Each run draws its own turns. Every answer was right, and there was no rollback.

    taskset -c 0-3 bin/torpor bench agents --phases own-worker,shared,long-tools

| 27 agents on one worker, 7 in mid-turn | run 1 | run 2 | run 3 | target | in the worst run |
|---|---|---|---|---|---|
| turns in each phase, and their mean script | 30, 43 s | 35, 35 s | 38, 33 s | | |
| a turn's p90 with a worker each / on one worker | 94.4 / 94.6 s | 65.9 / 66.1 s | 52.1 / 52.1 s | within 1 s | met |
| added to a turn, p50 / p90 | 0.25 / 0.52 s | 0.28 / 0.66 s | 0.28 / 0.50 s | p90 within 1 s | met |
| calls repeated | 0 | 0 | 0 | none | met |
| a word's lag, p50 / p99 | 213 / 446 ms | 212 / 442 ms | 212 / 449 ms | | |
| a word's lag beside long tools, p99 | 481 ms | 484 ms | 485 ms | 1 s | met |
| added to a turn beside long tools, p90 | 0.92 s | 1.20 s | 1.46 s | | |
| CPU for a turn, in all / in the node | 5.4 / 2.5 s | 4.5 / 2.0 s | 4.0 / 1.8 s | 5 s | **missed** |
| stored for a turn | 10.6 MiB | 8.3 MiB | 6.7 MiB | 12 MiB | met |
| processors in use, of 4 | 0.8 | 0.8 | 0.8 | | |
| with a worker each: CPU and bytes for a turn | 10.0 s, 11.8 MiB | 8.2 s, 10.0 MiB | 7.6 s, 9.3 MiB | | |

    taskset -c 12-17 bin/torpor bench agents --nodes 3 --per-worker 9 --duration 150s --phases hang-up,drain,restart

| 27 agents on three nodes of one worker, in three runs | turns disturbed | calls repeated | turns stalled | the longest time beyond a script | CPU for a turn | stored |
|---|---|---|---|---|---|---|
| every client hangs up | 29, 30, 28 | 0 | 0 | 1.4 s | 8.6, 8.3, 8.4 s | 17, 19, 18 MiB |
| a drain | 3, 2, 3 | 0 | 0 | 1.5 s | 8.1, 7.9, 8.3 s | 8, 7, 7 MiB |
| a rolling restart | 9, 6, 4 | 0 | 0 | 1.6 s | not known | not known |

## What is missed, and what these runs do not show

- **The CPU time follows a turn's length,** at about 0.125 s for each second. So a turn meets the target only if it takes 40 s or less.
- **With workers to spare, a turn costs nearly twice as much,** because its words are not batched. That is the price of a lag of 4 ms in place of 212.
- **On three nodes a turn cost 8 s.** The node's part was the same. We take the rest to be three registry members, four store servers and three copies, shared by only seven turns at a time. We did not measure that.
- **A turn whose client hangs up is saved nearly three times,** and passes 12 MiB. The broken stream and the client's return each count as an answer.
- **The drains had a deadline of 2 minutes, and took up to 69 s.** A SIGTERM alone gives 30 s, and a call that outlasts that is repeated.
  In one run with `--drain-deadline 0`, that happened to one of the three turns that were disturbed. So drain a node that hosts agents before you stop it.
- **These runs have RAM for every agent.** One run on the shared machine had 16 agents, `--node-memory 1536MiB` and `--secret`. Each of its 7 turns woke from disk, none repeated a call,
  and the slowest was 1.7 s beyond its script. A turn stored 14 MiB.
- **The agents are young.** Each takes a few turns, with a conversation of some tens of KiB. We did not measure a long one.
