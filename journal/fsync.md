# What a guest's fsync means

2027-01-08. Status: in use, with patch 0230. [KE-8](bugs/KE-8.md) has since made streams and outbound calls wait too.

`fsync` did nothing, so a database in an actor confirmed commits that a crash then undid, and `echo kept > f; sync` lost its file.
Now an answer is durable if its guest has synced since the last checkpoint. The call itself still returns at once.
Such an answer costs a save, and any other costs two reads of 16 bytes. A template's `--ignore-sync` turns it off.

    go test ./test/durable -run 'Sync'
    bin/torpor bench workspace --tiers running,memory --wakes 30

## The options

| option | verdict |
|---|---|
| `fsync` waits for a checkpoint. | No cut may hold a request whose response has not begun, so it could not be made at all. And a program that syncs a thousand files would make a thousand checkpoints. |
| Every byte that follows a sync waits for a checkpoint. | It would cover a WebSocket's messages too. But a cut waits for the request in progress. So a stream of progress would stall behind the slow request that it reports on, for good if that request waits for the stream's client. A command that syncs and prints would be cut without pause. |
| **The header and the end of an answer wait, as with `Torpor-Durable`.** | Chosen. One save covers any number of syncs. |

The comparison is with the last checkpoint that a client may hear of, and not with the last cut. A sync that is in a cut whose upload then fails is not saved.

## How the node asks

It asks before each header and each end, so the question is on the path of every request. A call to the sentry takes the sandbox's lock, which a save holds for as long as it lasts.
So the sentry counts in a page of a file in RAM, with one atomic add. The node reads that with `pread`. To map it would save a system call,
but a sentry could then shrink the file under the node, and each sandbox would take one of the node's mappings.

The sentry's own sync at the start of a save must not count. It is told from `sync(2)` by having no task.

## Older sentries

A sleeping sentry of an older build skips `fsync` and leaves no trace of it, on the host or in the volume. The choice is between losing confirmed commits and being slow.
We chose to be slow: **every answer of such an actor is durable,** until a reboot moves it to the newest build. It also waits while the store is full or away.

## A wrong guess

We expected that to hold back the end of the response would be enough for a command. But a command's exit status and the stream's last frame are in the body, and may pass the gate before its end.
The Go client and E2B's gateway both took that frame for the end. Both now wait for the response to end, and resume the stream if it breaks, which reports the crash.

Our first version of that waited for the end of every response. But the guest agent keeps one that asks to be resumed open until the next has begun, so any large output hung.

## What it costs

An answer that follows a sync takes about 25 ms longer in a small actor, which is what `Torpor-Durable` costs. Other answers take as long as they did.
No tool of the workspace benchmark made an answer durable.

The old commit is 2e0e3233, and the new one is 859ea995, so the figures include every other change between them. They ran in turn, three times each, on a quiet machine of 32 cores.
Each cluster was new, had a network namespace with no route out, and denied all egress. Both commits used the same root file systems.
Each cell has the median of the runs' medians, and their range, in ms.

### A small actor

One client called a Python guest that counts its requests, and writes the count to a file as 8 bytes. Every count was checked.
The method is otherwise that of [measure.py](cost-of-fixes/measure.py). The start was polled every 50 ms.

| call | one node, old | one node, new | three nodes, old | three nodes, new |
|---|---|---|---|---|
| A request that does not sync, 300 times | 9.5 (9.2 to 9.7) | 9.6 (9.2 to 11.5) | 19.6 (19.2 to 19.7) | 17.5 (17.1 to 19.4) |
| A request that calls `fsync`, 40 times | 9.2 (9.0 to 11.2) | 34.8 (34.2 to 38.9) | 19.5 (18.7 to 20.3) | 42.8 (42.6 to 54.0) |
| A request with `Torpor-Durable`, 30 times | 35.2 (30.6 to 35.8) | 33.1 (32.7 to 41.0) | 51.7 (49.7 to 55.0) | 45.7 (43.7 to 56.7) |
| A pause, 30 times | 31.6 (27.8 to 33.5) | 30.9 (26.9 to 35.4) | 41.6 (40.7 to 69.6) | 42.8 (36.6 to 52.1) |
| A wake from RAM, 30 times | 14.5 (12.5 to 15.9) | 14.3 (12.3 to 16.1) | 24.7 (23.5 to 45.6) | 25.3 (20.9 to 30.2) |
| A wake from the store, 20 times | 46.2 (42.8 to 46.6) | 41.6 (38.5 to 45.0) | 52.4 (50.4 to 78.3) | 53.0 (47.3 to 59.0) |
| The first `torpor up` until `cluster.json`, once, in seconds | 0.50 (0.40 to 0.50) | 0.45 (0.35 to 0.50) | 5.48 (5.02 to 5.63) | 1.36 (1.26 to 1.41) |

In the new commit all 240 answers that followed an `fsync` were durable, and none of the 1,800 in the first row. In the old commit none was.

We first measured this on a busy machine, with two runs on one node. A request that does not sync went from 11.7 and 17.2 ms to 14.1 and 22.6 ms, which two small reads could not explain.
The quiet machine does not show that: the medians are 0.1 ms apart, though one new run of the three took 11.5 ms. We have not measured on a busy machine again.

### Workspaces

    bin/torpor bench workspace --kinds KIND --tiers running,memory --wakes 30 --json -- --deny-egress 0.0.0.0/0,::/0

The three kinds ran side by side, each on a node of its own with 10 cores. They shared a disk.

**The share of durable answers was 0 of 180 in each kind.** The benchmark's tools do not commit to git or write to a database, so this says nothing of a workspace that does.

These are whole times. Tools are picked at random, so a run's median is of 1 to 11 requests. Every answer of a run that finished was right.
Over the 40 pairs of tools' cells, the new time is 0.99 of the old at the median, and from 0.40 to 1.19. So few requests cannot show a change of a tenth in one tool.

| kind | tool | running, old | running, new | from RAM, old | from RAM, new |
|---|---|---|---|---|---|
| TypeScript | `build` | 659 (614 to 703) | 641 (580 to 677) | 621 (613 to 629) | 633 (616 to 711) |
| TypeScript | `echo` | 41 (32 to 49) | 35 (34 to 39) | 52 (49 to 54) | 40 (37 to 62) |
| TypeScript | `edit` | 153 (143 to 163) | 144 (136 to 157) | 150 (132 to 168) | 153 (144 to 170) |
| TypeScript | `git` | 110 (103 to 116) | 130 (94 to 138) | 97 (92 to 102) | 115 (103 to 133) |
| TypeScript | `search` | 198 (186 to 210) | 202 (179 to 212) | 194 (182 to 206) | 200 (197 to 205) |
| TypeScript | `serve` | 32 (32 to 32) | 33 (30 to 38) | 40 (39 to 40) | 41 (39 to 41) |
| TypeScript | `test` | 3,384 (3,352 to 3,415) | 3,282 (3,231 to 3,372) | 3,229 (3,109 to 3,348) | 3,341 (3,250 to 3,551) |
| TypeScript | the pause after a request | | | 132 (120 to 144) | 167 (158 to 201) |
| Python | `build` | 155 (144 to 155) | 152 (139 to 180) | 157 (145 to 176) | 152 (149 to 167) |
| Python | `echo` | 38 (26 to 48) | 31 (25 to 40) | 41 (40 to 60) | 47 (40 to 56) |
| Python | `edit` | 211 (209 to 235) | 235 (229 to 255) | 248 (246 to 262) | 253 (240 to 254) |
| Python | `git` | 110 (110 to 117) | 119 (116 to 142) | 119 (113 to 123) | 123 (118 to 140) |
| Python | `search` | 194 (192 to 206) | 198 (190 to 205) | 183 (180 to 211) | 189 (175 to 202) |
| Python | `serve` | 58 (56 to 63) | 57 (53 to 80) | 78 (75 to 88) | 72 (62 to 72) |
| Python | `test` | 1,221 (1,184 to 1,290) | 1,234 (1,234 to 1,535) | 1,261 (1,160 to 1,353) | 1,090 (1,031 to 1,150) |
| Python | the pause after a request | | | 104 (102 to 110) | 112 (109 to 122) |
| C++ | `build` | 298 (291 to 325) | 295 (274 to 324) | 345 (331 to 358) | 303 (303 to 347) |
| C++ | `echo` | 33 (31 to 36) | 39 (34 to 39) | 50 (44 to 52) | 44 (44 to 54) |
| C++ | `edit` | 74 (53 to 81) | 71 (64 to 76) | 88 (88 to 89) | 86 (84 to 102) |
| C++ | `git` | 121 (80 to 136) | 99 (97 to 116) | 122 (118 to 127) | 116 (115 to 122) |
| C++ | `search` | 247 (202 to 250) | 225 (199 to 230) | 200 (199 to 201) | 209 (208 to 236) |
| C++ | `test` | 140 (115 to 368) | 114 (95 to 191) | 339 (315 to 364) | 135 (130 to 140) |
| C++ | the pause after a request | | | 65 (63 to 66) | 64 (63 to 67) |

- **TypeScript's old cells have only two runs.** In the other, a `serve` after a pause got no answer in a minute, and the benchmark stopped.
  That fits the [missed edit](near-timers.md) of that commit, but we did not confirm the cause. No new run failed.
- **Pauses are longer** for TypeScript, by about 35 ms, and for Python, by about 8 ms. The likely cause is that a guest's [near timers](near-timers.md) now run out first. We did not measure that change alone.
- **C++'s `test` from RAM is faster,** and we do not know why. That tool took from 95 to 368 ms in a running actor too, so it may be chance.

## The log

A guest printed "committed" after an `fsync`, a client read that in its log, and a crash undid the write. A running guest's log now waits for its syncs, as a stream does.
So reading it can cost a save, and fails while the store is full. The last output of a crashed guest does not wait, since its rollback is counted by then, and it is what explains the crash.

    go test ./internal/router -run TestASyncThatTheLogHasShownSurvivesACrash
