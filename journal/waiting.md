# Waiting without a worker, and taking turns

2027-01-05. Status: in use.

A coding agent spends nine tenths of a turn waiting for a model, and it held a worker for all of that. A long build held one against every short request.
Now the node stops a busy guest when it is blocked or its time slice is over, and continues it when it has a reason to run.
The cost is that long requests take longer under overload. [docs/waiting.md](../docs/waiting.md) has the rules.

    torpor bench agents

## One slice for all was worse than none

The first design had one slice of 100 ms. The simulator's test of `thrash` then failed: Torpor was no better than the naive policy.
That scenario offers up to twice what 5 workers can serve, in requests that all compute for the same time.
Slicing equal jobs finishes none of them sooner, and makes nearly all of them later.

Each cell has three seeds. The time is what a request takes beyond its own computing, at the median.

| a request computes for | slices | added, s | never served, of 242 | most actors in RAM |
|---|---|---|---|---|
| 0.5 s | none | 4.9, 5.3, 4.5 | 45, 47, 45 | 25 |
| 0.5 s | 100 ms | 7.3, 7.2, 6.7 | 40, 39, 40 | 30 |
| 0.5 s | first 500 ms, then 100 ms | 7.4, 7.8, 7.6 | 42, 44, 38 | 29 |
| 0.5 s | **first 1 s, then 100 ms** | 4.9, 5.3, 4.5 | 45, 47, 45 | 25 |
| 3 s | none | 4.7, 4.1, 4.9 | 33, 33, 33 | 25 |
| 3 s | 100 ms | 16.1, 16.1, 15.4 | 28, 31, 25 | 30 |
| 3 s | **first 1 s, then 100 ms** | 15.9, 16.2, 15.7 | 27, 27, 28 | 30 |

So work that has just begun gets a first slice of 1 s, within which most tools end. ([crowd-tail](crowd-tail.md) has since kept that for overload alone.) An actor that was blocked, and has just got a word from its model,
still waits only 100 ms for it. The last rows are the price that remains: an overload of long jobs finishes slightly more of them, and each much later.

## Two lines

With one queue in order of age, an actor in the middle of a request would stand behind every waiting wake for each of its slices. Under overload that is 10 s for each 100 ms.
If awake actors always went first, a few builds would shut out all new requests. So only the first wake in line competes, and it counts as having come when the wake before it was served.
That also limits thrashing without a further constant: the longer a round of slices takes, the fewer actors are woken.

## The length of a slice

These are real agents: pi, 12 on one worker, half of them in mid-turn, beside tools that compute for 14 s.

    torpor bench agents --per-worker 12 --mid-turn 0.5 --duration 60s --phases long-tools

The three lengths ran side by side, once each, at a load of 130 to 200. So only the differences mean much.

| slice | a word's lag at p50, p90 and p99, ms | a turn beyond its script at p50 and p90, s | CPU for a turn, s |
|---|---|---|---|
| 25 ms | 89, 787, 2,156 | 8.5, 12.7 | 7.1 |
| **100 ms** | 91, 332, 1,449 | 6.1, 8.6 | 7.1 |
| 400 ms | 191, 635, 1,079 | 5.6, 8.9 | 6.6 |

We had expected the shortest slice to give the least lag. It gave the most at p90, perhaps because an agent that is busy with a burst of words is then itself preempted, and sent to the back.
The p99 did not follow the slice at all, and all three miss the target of 1 s. One cause was that a guest which computes kept its worker during a cut.
It is now preempted first, if the node has more busy actors than workers. In one more pair of runs side by side, at a load of about 100 and with [words in batches](agents.md),
that took the p99 from 2,303 ms to 1,277 ms. That is still a miss, on a machine with three times more work than processors.

The other times are judgements that we did not measure: 100 ms before an unwanted worker is given up, 300 ms of demotion, and all those for outbound calls and for lowering.

## What "in use" means

To take an idle connection for one in use costs RAM and no worker. The opposite mistake breaks a call that has been paid for. So the first rule was simple and generous:
a connection is in use until it is answered, and for minutes after the server's last byte.

That was wrong for a connection that only sends. The guests of `torpor verify` report to a witness that never answers, so each looked like a call to a silent model.
Every stop of a node in the scenario `rolling` then took 37 s, its whole deadline. Now only HTTP and TLS wait without limit for a first answer, and the end of an answer in plain HTTP is seen exactly.
`rolling` then took 69 s in all.

"The guest spoke last" is not enough to tell that a model is still silent. TLS 1.3 sends its session tickets after the guest's request, and a model may send its header and then think.
So less than 2 KiB from the server does not count as an answer.

A hold for the call alone would not do either. An agent whose client has hung up would be frozen while it runs a tool between two calls. So the gap is a hold too.

## Leaving between two calls

To wait until no connection is in use does not work. A loop makes its next call within a millisecond, and pi keeps one connection for a whole turn.
So the node holds the next call back. For a new connection that is invisible, since a socket that has only sent its SYN survives a restore.
On a connection that was kept alive the guest sees a reset, and its SDK sends the request again. The model has not seen it, so nothing is paid twice.

One run with 12 agents on three nodes had four turns in each of the phases `hang-up`, `drain` and `restart`. No call was repeated, no turn stalled, and all 48 answers were right.
That is a small sample. Three of the run's four drains ended at once, and the other took 10 s.

We did not build a relay of frames from the old node to the new. It would keep the old node in the path, so a drain would gain nothing.

## Leaving RAM

- **Timers have to wait.** Python's `http.server` wakes twice a second. If every timer continued a guest, such a one would never get as far as the disk. So a guest that has been set aside lets its timers wait for 5 s, and only input brings it back at once.
- **A request that has not begun its response may be in no checkpoint,** but only pages that a cut holds can be lowered. We first meant to leave such actors in RAM.
  Then we saw that a cut which is never uploaded is just like a save that failed: its pages stay with the unsaved ones, spill to the disk, and join the next cut.
- **An actor that comes back may pass the bound on RAM,** after 2 s. Those that took its place may be in the middle of their work too, so to wait for them could take an hour.

The fault scenario `ladder` found a bug in the first version, before it was merged. Two of the decisions called each other without end when a request came for a guest that was being saved, and the node died.
`TestAGuestThatIsSetAside` now has that case.

## What a review found

A second reader went through the code, and then tried it on three nodes with a Python guest, using only the API. Two bugs left an actor asleep in the middle of its work.

- **A move dropped a `Torpor-Keep-Awake` hold.** A drain carried it, but `resume?node=` carried only the gap between two calls. An actor with a hold of 5 minutes was asleep 15 s after its move.
- **A lowered guest's timer could wait past the end of its hold.** Four guests of 130 MiB shared a node of 1 GiB, each with a timer due 3 s before the end of its hold.
  One timer, due after 17.5 s, fired only with the next request, after 32.8 s. Now no guest is set aside, and no timer is put off, in the last 5 s of a hold.
  In one run of the same test, the four timers were then 0.1 to 0.4 s late. The first attempt to show this failed: guests that never touch their memory again stay small, so RAM was no longer short.

These were tried, and held:

- The images of lowered guests were truncated or overwritten, also after a cut that stays on the node. Memory, files and connections were intact.
- Waiting guests were forked, paused, rebooted, given new limits and deleted while RAM was short.
- Guests that made calls without end slept at their `--max-busy`.
- Three guests computed on one worker for 5 s. Of their 2,369 steps of 2 ms, 5 were shared by two guests, as a change of turns within a step would cause.

One cost remains. An idle connection to a database looks like an answer that has only begun. So it keeps its actor waiting for 10 minutes, and a move takes all of its `Torpor-Wait`.
