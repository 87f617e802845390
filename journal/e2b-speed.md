# Twenty creates at once, through E2B's SDK

**The problem.** A create and its first command should have a p99 under 500 ms with 20 at once, and so should a command to a sleeping workspace. `make bench-e2b` measures both.
The wakes met that at once. The creates took 1,079 ms, with a p99 of 1,691, on three nodes in one virtual machine of 8 cores (AMD EPYC). All figures are in ms, from such machines, which share their hosts and drift.

## Where it goes

We expected the registry, or the router's new steps. But one create alone took 160 ms, and twenty are bound by processors: `perf` found about 360 ms of them in each. That was 185 in the sandbox, 130 in the node, the
registry and the volume server, and 20 in the store. No function stood out. A cold guest reads bash and its libraries a piece at a time, and each piece is a few context switches.

| the template, on one machine | alone: p50 | 20 at once: p50 | p99 |
|---|---|---|---|
| cold | 159, 206 | 981 | 1,160 |
| warm, and no `id` in `/etc/profile` ([base](base.md)) | 124, 155 | 744, 883 | 815, 977 |
| and saved after one command | 107 | 749 | 886 |
| and woken three more times, with a command each time | 70 | 669 | 738 |

One command is of little use, because a block is read ahead only when several stays in a row have wanted it. So a warm template of the agent now wakes three times while it is made.

## Four machines

Each has a node and a store server, three have a registry member, and the fourth runs the SDK too. A round trip takes 2 to 3 ms. Each change was tried in turn with its opposite, on one cluster, unless the table says otherwise.

| | without: p50 | p99 | with: p50 | p99 |
|---|---|---|---|---|
| waking the template while it is made (100 creates a run) | 300, 247 | 367, 399 | 241, 221 | 367, 320 |
| replacing a spare sandbox 500 ms later (140 a run) | 249, 257, 208 | 430, 385, 444 | 201, 204, 197 | 348, 304, 395 |
| what `envs` add to the p50, with a sealed copy and no checkpoint (several clusters) | 44 to 97 | | 13 to 83 | |

- **Spares.** Each wake takes one, and its successor was made at once, on the processors that the wake wanted. Now that waits, but only while 8 are left, so a node of 8 workers is as it was.
- **Variables.** They first lived only in the guest, and a create waited for a checkpoint, or a crash would have lost them. We guessed that this was most of their cost. Much of it stayed, and there is still
  a second request through the mailbox. We kept the sealed copy, since it spares each create a save, but these runs cannot show its gain.
- **One transaction** now makes the actor, its workspace and its timer. The create's own part took 39 to 58 ms before, and 22 to 38 after, and a router that dies half way no longer leaves an actor with no timeout.

As it is now, in two runs of 500 on one new cluster:

| | p50 | p99 | most |
|---|---|---|---|
| a create and a command | 234, 219 | **580**, 425 | 642, 493 |
| the same, with `envs` | 285, 271 | **579**, **852** | 635, 880 |

**So on these 32 cores the bar is met in some runs and missed in others, and on 8 it is missed.** One slow round of the 25 sets the p99, and the first run's includes the round in which the nodes fetch the template.
We did not find out what slows the others. A create and its command make about nine trips to the registry in a row, which shares its processors with the burst, and the lease took 13 ms on one cluster and 26 on the next.

On one quiet machine of 32 cores, 26ebdcc met the bar in three runs of 240: a p50 of 239, 225 and 226, and a p99 of 300, 281 and 316. With `envs` the p99 was 299, 289 and 311.
[The baseline](baseline.md#after-security-and-the-sdk) has those runs' wakes too.

## A sleeping workspace

It has a repository of 300 files, a Node server and a Python process. The p50 and p99 of 200 commands, one at a time, on the same four machines. An earlier build had 100 with 20 at once.

| from | `echo` | `git status` | 20 at once: `echo` | `git status` |
|---|---|---|---|---|
| memory | 64, 87 | 84, 196 | 92, 116 | 126, 232 |
| disk | 96, 210 | 115, 248 | 244, 354 | 299, 520 |
| the store | 89, 198 | 116, 227 | 197, 329 | 316, 538 |

Three of the four machines hold each actor's packs, so a wake from the store seldom crosses the network.
