# The template `base`: when to make it, and what a first command costs

2027-01-04. Status: in use.

`torpor up` should offer a ready template, without starting more slowly for those who never use it.
So we ship the template as a tar, and import it when an actor first asks for it. It is warm: it holds the booted memory too.
Twenty creates at once, each with a first command, met the target of 500 ms with 48 cores, and missed it with 24 or fewer.

    torpor bench first-use    # against the cluster at TORPOR_URL

## The problem

`torpor up` should offer a ready template. Its files are 394 MiB, and importing them takes 4 to 10 s on a virtual machine of 8 cores.
But people and test suites start clusters that never use it, and `up` must not get slower, heavier or able to fail for their sake.

| option | drawback |
|---|---|
| import it before `up` serves | Every start is seconds slower, and can fail in a new way |
| import it in the background | It takes processors, memory, a sandbox and the store just when somebody first looks at a new cluster. A template appears unasked, and returns when it is deleted |
| ship it as finished packs | Packs are encrypted with each cluster's own keys |
| fetch an image at first use | It needs a network, and an image registry that we would have to trust |
| **ship a tar, and import it when an actor first asks** | The first caller waits |

The list of templates shows `base` under `offered`, and not as an entry, since what is listed can be deleted, and what is deleted stays gone.
It is made by the steps of `torpor template create`, so the registry settles races as it always has. The first to commit wins, even if that is a user's own template of that name.
The collector deletes a loser's packs, and those of a node that died half way. Nodes do not coordinate, so several may each do the work once. A large cluster should make the template ahead.
A token that is limited to a prefix could have taken the name first, with a snapshot, and so have given everybody its own processes. So only an admin may take that name.

The tar takes 96 s to make on a busy machine, and adds 110 MiB to `bin/`. `make build` does that while it compiles, and only warns if it cannot.

**Its actors may reach the public internet.** A workspace that cannot clone or install is of no use, and no list of hosts suits everybody. The price is that a guest can send out what it is given.

## A first command

`torpor bench first-use` makes 20 actors at once and runs `bash -l -c` in each, as E2B's SDK does. All figures are from virtual machines of 8 cores (AMD EPYC) that drift
by a third. We expected a cold boot of so small a program to be fast enough. For one actor alone it is: 136 ms, against 115 from a warm template. But 20 on one machine are bound by its processors.
Each costs 200 to 290 ms of CPU time, and 70% of that is in the sandbox, where the largest items are context switches and wake-ups.
Each cell is the p50 and the p99 of 60 actors, in ms, and we made two passes. Each row has all the changes above it.

| change | pass 1 | pass 2 | without gVisor's spinning, one pass | without gVisor's spinning, another pass |
|---|---|---|---|---|
| none: a cold template | 751, 855 | 867, 977 | 822, 917 | 971, 1,072 |
| `/etc/profile` does not run `id` | 794, 915 | 777, 935 | 824, 1,003 | 786, 896 |
| no `LANG`, so no locale to load | 802, 921 | 669, 773 | 689, 758 | 574, 653 |
| **a warm template** | 620, 698 | 547, 640 | 610, 639 | 469, 510 |
| 2 processors for each guest, not 4 | 532, 569 | 709, 1,072 | 573, 655 | 521, 547 |

We kept the first three changes. The clones of a warm template share their random generators' state, but that is safe here. The guest agent draws no random numbers: it numbers its watchers, and clients name its streams.
Every other process starts after the clone. Turning off the spinning, or halving the processors, gave nothing that stood out from the drift, and would slow real work.
[Running a command before the template is saved](base/rehearse.go) gained about 5% with 20 at once, and took one actor alone from 94 ms to 80. That did not pay for a second way to boot.
[Running commands over several wakes](e2b-speed.md) later did.

These are the results with those three changes, in ms, with three runs in each cell:

| machines | create and a first command: p50 | p99 | a command, from the store: p50 | p99 |
|---|---|---|---|---|
| 1 (three different ones, 100 actors each) | 862, 670, 646 | 1,870, 803, 760 | 821, 595, 610 | 1,738, 677, 724 |
| 3 (200 actors) | 386, 358, 316 | 737, 611, 443 | 330, 339, 281 | 542, 518, 451 |
| 6 (200 actors) | 187, 197, 217 | 285, 416, 404 | 168, 189, 207 | 273, 351, 434 |

**So the target of 500 ms with 20 at once is met with 48 of these cores, and missed with 24 or fewer.** Workers were never short. The very first actor, which waits for the template, is not in these figures.

## Tools, against native

Native is a `chroot` of the same files on the same machine, and the two take turns. The git repository and the tar have 30,000 files of 1 to 7 KiB. Each cell has the medians in ms on three machines.

| | native | in an actor | ratio |
|---|---|---|---|
| `git status` | 46, 46, 51 | 210, 190, 267 | 4.6, 4.2, 5.2 |
| `tar x` | 1,077, 1,341, 1,354 | 4,316, 3,875, 4,419 | 4.0, 2.9, 3.3 |
| `node -e 0` | 76, 97, 84 | 152, 169, 166 | 2.0, 1.8, 2.0 |

An earlier run gave ratios of 4.4, 4.9 and 2.0. [The file tree](file-tree.md) itself is near native, so this is the price of gVisor's system calls.
We tried a cache of 8,000 folders in the sentry (gVisor's kernel process), in place of 1,000. It took the ratio of `git status` to 3.7, 3.8 and 3.4, and did nothing for the other tools.
That saves some 50 ms, but costs up to eight times the descriptors in every sandbox, so we did not keep it then.
