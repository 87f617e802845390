# Does an actor really wake intact?

2027-01-04. Status: a record of tests, run before the ladder of rungs was built.

An actor must wake with its memory and files exactly as they were, however often it sleeps and whenever its node is killed.
So we ran large and awkward guests through 200 sleeps each, and through 100 kills, and checked every byte.
No guest woke damaged. One run failed because the test was wrong, and the runs showed two ways in which we fetched or stored too much.

    go test ./test -v -timeout 40m -run 'AwkwardGuest$' -cycles 200    # the first table has the other runs

The suite in `test/` runs small versions of these. This page records the long ones. All ran on
4 January 2027, on one 32-core machine that other work kept at a load of 50 to 500. So the times here mean little.

## Long runs

Each command is `go test ./test -v -timeout 40m`, and then:

| flags | what it does | commit | result |
|---|---|---|---|
| `-run BigGuest/nodes=1 -cycles 200 -scale 1` | 400 MiB of memory and 1 GiB in 20,000 files. Each cycle is on a new sandbox, with every cache dropped | d8c9b3e | passed, 348 s |
| `-run BigGuest/nodes=4 -cycles 200 -scale 1` | the big guest, on four nodes with three copies | a011740 | passed, 530 s |
| `-run 'AwkwardGuest$' -cycles 200` | 18 kinds of awkward state, on one node and on four. A package is installed in the third cycle | d8c9b3e | passed, 378 s and 401 s |
| `-run 'AwkwardGuest$' -cycles 200`, on one node only | the awkward guest, with the pager that reads page tables | 00e9505 | passed, 610 s |
| `-run KillAtRandom -kills 50` | SIGKILL of the node, and of its volume server, under three busy actors | a011740 | **failed once**: the test was wrong (below) |
| `-run KillAtRandom -kills 50` | the kills again, with the test mended | 00e9505 | passed; the 100 kills caused 248 rollbacks |

The big guest's answers are checked in every cycle, and every byte of it after each 50. After each kill, every
byte of each actor is compared with the checkpoint that it should be at, and no process or loop device may be left.

## Can the tests fail?

We broke the code that takes a checkpoint (`Cut`) on purpose, twice.

| the bug | what caught it |
|---|---|
| flush the files just after the guest goes on running, not while it is stopped | The awkward guest's racing writer reported `torn: the file`, at the first crash |
| never flush the files | The big guest had lost a file. The awkward guest could not be restored at all |

## What the runs found

**The working set grew on every wake.** The pager mapped likely pages in batches, and then could not tell whether they
were used. It checked one block in twelve at each wake, so an abandoned page stayed for about twelve. With 4.8 MiB moving
at each request, that is 58 MiB of dead pages. The checkpoint engine's own tests could not see it, since they report their pages exactly.

| number of the wake | 1 | 5 | 10 | 15 | 23 |
|---|---|---|---|---|---|
| MiB fetched by `bench full`, from the store | 42 | 57 | 73 | 85 | 94 |

Checking every block at every wake brought the mean of 40 wakes from 82 MiB to 49, and cost 70 ms. The pager now reads the
host's page tables instead ([pager.md](pager.md)), and the mean of 12 wakes is 45 to 48 MiB.

**Small saves after a large one were twice their size.** Writing an actor's first data earned [compaction](compaction.md) 24 MiB of credit, and the next
seven saves each stored 8.5 MiB for 4.1 changed. Our target was 8.

| mean of 12 saves, MiB | a tenth of `full`'s size | four tenths |
|---|---|---|
| at first | 8.2 | 8.2 |
| limit what a save spends on layout | 8.5 | 7.1 |
| limit what a save earns, to one pack | 7.9 | 7.6 |
| **a smaller allowance, which also limits layout** | 7.7 | 6.3 |

Each figure is one run. Before the last of these changes, a single save that merged packs stored 12 to 15 MiB, and none of them changed that part.

**One thing is not explained.** An actor's first wake fetches either about 35 MiB or 48 to 52, which is at the target of 50. We saw the larger
figure only on a very busy machine, and suspect that the pager takes slow faults for a slow network, and so loads ahead.

**An old actor.** We ran `torpor bench full --actors 1 --scale 0.25 --tiers store --wakes 1200 --rate 0` on 1e40bbf, before both fixes:

| | wake p50, ms | reads | fetched, MiB | stored, MiB |
|---|---|---|---|---|
| the first tenth of the wakes | 640 | 421 | 84.9 | 7.3 |
| the last tenth of the wakes | 735 | 472 | 90.0 | 7.2 |

All 1,204 answers were right. The store ended at 720 MiB, for 356 MiB of data and the root file system.
We had not then run 5,000 cycles with a real sandbox. [baseline](baseline.md#an-old-actor) has such runs.

## Where the tests were wrong

- **A checkpoint's number does not say what it holds, across a rollback.** The kill test took a request to be lost only if its epoch
  was above the actor's checkpoint. Once in 100 kills, a request of epoch 185 was reported lost, and was gone, while the checkpoint was 186.
  After the crash a request had been refused with `state_lost`. That woke the actor, which was then saved. The API promises safety only "with
  no rollback between". The test now allows for such a checkpoint, if it is above every epoch seen. What is lost must still be
  whole epochs, the latest ones, and above every checkpoint known to be complete.
- A durable request can be followed by a second checkpoint that nobody asked for. A test had expected exactly one.
- The awkward guest used `MADV_REMOVE`, which gVisor lacks even while awake. It now frees shared pages by truncation.
- The package that the awkward guest installs wrote to `/etc`, whose times the guest also watched.
