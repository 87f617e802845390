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

So work that has just begun gets a first slice of 1 s, within which most tools end. An actor that was blocked, and has just got a word from its model,
still waits only 100 ms for it. The last rows are the price that remains: an overload of long jobs finishes slightly more of them, and each much later.

## Two lines

With one queue in order of age, an actor in the middle of a request would stand behind every waiting wake for each of its slices. Under overload that is 10 s for each 100 ms.
If awake actors always went first, a few builds would shut out all new requests. So only the first wake in line competes, and it counts as having come when the wake before it was served.
That also limits thrashing without a further constant: the longer a round of slices takes, the fewer actors are woken.
