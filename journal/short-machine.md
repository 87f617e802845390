# On a machine that is short of RAM, guests are stopped and parked

2027-01-10. Status: in use.

The scheduler kept guests within `--node-memory`, even if the machine had less. The sandbox pool then killed a process of a guest that had kept to its limit.
Now the scheduler's bound is at most what the machine has room for. The price is that such a machine keeps fewer actors in RAM.

    sudo make test TESTS='-run TestGuestsTakeTurnsOnAMachineThatIsShortOfMemory ./test/attack'

## The problem

Four guests each take 450 MiB, on a machine of 1.5 GiB with the default bound of 8 GiB. In one run, two of them were killed within 2 s.
[The pool's killer](hogs.md) and [the scheduler](memory-bound.md) did not know of each other.

## The options

| option | result |
|---|---|
| Refuse a bound above the machine's RAM | It would refuse the default on small machines, and ignores other programs. |
| Divide the machine among its nodes | Not built. It starves a busy node beside idle ones, and ignores other programs too. |
| Have the pool freeze a guest that grows | Not built. A frozen sentry cannot be parked, and two parts would own a guest's turns. |
| Measure the room every 200 ms, and give it to the scheduler | Chosen. In one run all four guests answered, and the test took 13 s. |

The room is the pool's limit, or what the guests hold and the kernel calls available if that is less. A third of it, and at most 4 GiB, is left for growth until a guest is stopped. Both figures are judgements.

The scheduler let the largest guest go on while it lowered the others. That is harmless for a bound, and a race with the disk for a machine. So past the machine's room the largest is stopped too, for as long as another has RAM to give up. The two changes were not measured apart.

## Two more faults, which a whole run showed

The test failed once in six runs on 32 crowded cores: guests outran the slack in the 200 ms between two measurements. To see that more often we cut the machine to 1,150 MiB, and found something worse.
The kernel killed the node itself, in 10 runs of 10. Its heap and caches were sized for a bound of 8 GiB, and parking filled them to 630 MB. To measure more often did not help with that, which was our first guess.

| on a machine of 1,150 MiB | runs that passed | the cgroup's peak, MB |
|---|---|---|
| as above | 0 of 5 | the limit |
| guests are measured every 10 ms within 2 GiB of the machine's room | 0 of 5 | the limit |
| the bound is at most the machine's RAM | 4 of 4 | 1,004 to 1,094 |
| both, which is in use | 4 of 4 | 910 to 929 |

The test now has the smaller machine. A brake in the pool's own watcher was weighed too, and not built, for the reason in the table above.

## What is left

The killer stays, for one guest that is larger than the machine, and for guests that outrun the slack. Other programs in a cgroup that the node shares are not counted, nor are other nodes on its machine when its own parts are sized.
