# Twenty creates at once, through E2B's SDK

2027-01-04. Status: in use.

Twenty creates at once, each with a first command, had a p99 of 1,691 ms against a target of 500, because they were bound by processors.
So the template is warm and is woken three times while it is made, spare sandboxes are replaced later, and a create is one transaction.
The target is met on one quiet machine of 32 cores, met only in some runs on four machines of 8, and missed on one machine of 8.

    make bench-e2b

## The problem

A create and its first command should have a p99 under 500 ms with 20 at once, and so should a command to a sleeping workspace. `make bench-e2b` measures both.
The commands to sleeping workspaces met that target from the start. The creates took 1,079 ms, with a p99 of 1,691, on three nodes in one virtual machine of 8 cores (AMD EPYC).
All figures are in ms, from such machines, which share their hosts and drift.

## Where it goes

We expected the time to go to the registry, or to the router's new steps. But one create alone took 160 ms, and twenty are bound by processors: `perf` found about 360 ms of CPU time in each. That was 185 in the sandbox, 130 in the node, the
registry and the volume server, and 20 in the store. No function stood out. A cold guest reads bash and its libraries a piece at a time, and each piece is a few context switches.

| the template, on one machine | alone: p50 | 20 at once: p50 | p99 |
|---|---|---|---|
| cold | 159, 206 | 981 | 1,160 |
| warm, and no `id` in `/etc/profile` ([base](base.md)) | 124, 155 | 744, 883 | 815, 977 |
| warm, and saved after one command | 107 | 749 | 886 |
| warm, saved after one command, and woken three more times with a command each time | 70 | 669 | 738 |

One command is of little use, because a block is read ahead only when several wakes in a row have wanted it. So a warm template of the guest agent now wakes three times while it is made.

## Four machines

Each machine has a node and a store server, three have a registry member, and the fourth runs the SDK too. A round trip takes 2 to 3 ms. Runs with and without each change alternated, on one cluster, unless the table says otherwise.

| change | without: p50 | without: p99 | with: p50 | with: p99 |
|---|---|---|---|---|
| waking the template while it is made (100 creates a run) | 300, 247 | 367, 399 | 241, 221 | 367, 320 |
| replacing a spare sandbox 500 ms later (140 a run) | 249, 257, 208 | 430, 385, 444 | 201, 204, 197 | 348, 304, 395 |
| keeping an encrypted copy of `envs`, with no checkpoint: what `envs` add to the p50 (several clusters) | 44 to 97 | | 13 to 83 | |

- **Spare sandboxes.** Each wake takes a sandbox that was started ahead. Its replacement was started at once, on the processors that the wake wanted. Now the replacement waits, but only while 8 spares are left, so a node of 8 workers behaves as before.
- **Environment variables.** They first lived only in the guest, so a create had to wait for a checkpoint, or a crash would have lost them. We guessed that this was most of their cost. Much of the cost stayed, and they still take
  a second request to the actor. We kept the encrypted copy, since it spares each create a save, but these runs cannot show its gain.
- **One transaction** now makes the actor, its workspace and its timer. The create's own part took 39 to 58 ms before, and 22 to 38 after, and a router that dies half way no longer leaves an actor with no timeout.

These are the results with all those changes, in two runs of 500 creates on one new cluster:

| | p50 | p99 | worst |
|---|---|---|---|
| a create and a command | 234, 219 | **580**, 425 | 642, 493 |
| a create with `envs` and a command | 285, 271 | **579**, **852** | 635, 880 |

**So on these 32 cores the target is met in some runs and missed in others, and on 8 cores it is missed.** One slow round of the 25 sets the p99, and the first run's p99 includes the round in which the nodes fetch the template.
We did not find out what slows the other slow rounds. A create and its command make about nine trips to the registry in a row, and the registry shares its processors with the burst. Taking the actor's lease took 13 ms on one cluster and 26 on the next.

On one quiet machine of 32 cores, 26ebdcc met the target in three runs of 240 creates. The p50 was 239, 225 and 226, and the p99 was 300, 281 and 316. With `envs` the p99 was 299, 289 and 311.
[The baseline](baseline.md#after-security-and-the-sdk) has those runs' wakes too.

## A sleeping workspace

The workspace has a repository of 300 files, a Node.js server and a Python process. Each cell is the p50 and the p99, on the same four machines.
The first two columns are 200 commands, one at a time. The last two are 100 commands, 20 at once, on an earlier build.

| woken from | `echo` | `git status` | 20 at once: `echo` | 20 at once: `git status` |
|---|---|---|---|---|
| memory | 64, 87 | 84, 196 | 92, 116 | 126, 232 |
| disk | 96, 210 | 115, 248 | 244, 354 | 299, 520 |
| the store | 89, 198 | 116, 227 | 197, 329 | 316, 538 |

Three of the four machines hold each actor's packs, so a wake from the store seldom crosses the network.
