# Testing on cgroup v2

2027-01-05. Status: in use.

The demo, all 31 attacks of `test/attack` and the fault scenario `kill` pass on a machine that has only cgroup v2, and no code had to change for it.
That machine is emulated, and about 28 times slower than a real one. So we slow its clocks for the attacks and the scenario, and leave the tests as they are.
**Torpor has still not been run on cgroup v2 on real hardware,** so nothing here is a measure of speed.

    make -j4 test-cgroup2

## The problem

Our machines bind the controllers to v1, and nearly every current distribution has only v2. [hogs](hogs.md) tells how we first ran some attacks in QEMU, on Debian's
Linux 6.1 under systemd. Three did not finish there, and neither the demo nor a fault scenario had been tried.

## What we tried

All of it ran on a shared 32-core machine with a load of 50 to 220.

| machine | outcome |
|---|---|
| KVM, nested in our own virtual machine | `/dev/kvm` is there, but the kernel printed nothing in 25 s. Emulation boots in 3 s |
| emulated by QEMU, on 9f51070 | The demo passed in 2 min 37 s, and so did seven attacks before we stopped the run. **`kill` failed:** 6 of 1,145 operations were answered, and it never got as far as its first fault |
| emulated, with `tsc=reliable` and eight processors | Linux had been reading the time from an emulated HPET timer. `kill` now reached its first fault, after 77 s where it should take 3. It had not recovered three minutes later, and we stopped it |
| emulated, with `tsc=reliable` and four processors, for the attacks | The attack on open files had not ended after eight minutes, and we stopped it. In the attack "a large kernel", the host killed the sandbox in a save, which [out-of-memory](out-of-memory.md) explains and mends |
| emulated, with Linux told a false clock rate (`tsc_early_khz`) | The kernel found that its timers disagreed, and turned the local ones off |
| **emulated, with all of QEMU's clocks slowed by `faketime`** | We chose this. Linux measures a processor of 23 GHz or more, and all its timers agree. It needs `no_timer_check` to boot |

Without emulation, `kill` takes 100 s of processor time in 44 s. With emulation it takes 47 minutes of processor time. The scenario sends 12 visits a second whatever becomes of them, and its leases last 5 s.
So by the true clock it tests only a machine with a tenth or less of the processors that it needs. We could have lowered its rate and lengthened its deadlines, but that would be another test.
With the clocks 20 times slower, eight emulated processors count for about six real ones, and the test has its own load, seed and deadlines, by the machine's clock.
We chose that factor before the first such run, and have not changed it.

The attacks' machines are slowed 10 times. Their nodes save each guest every second, and an emulated save takes longer than that, which we take to be why the long attacks never ended.
The demo runs by the true clock.

## What passed

Times are by the true clock.

| | on 4954b44 | on 97466bd, by `make -j4 test-cgroup2` |
|---|---|---|
| the demo | 4 min 54 s | about 5 min |
| the 12 attacks of `TestMemoryHogs` and `TestDiskAndProcessorHogs` | 23 min 21 s | about 17 min |
| the other 19 attacks | 19 min 53 s | about 15 min |
| `kill` | 20 min 46 s | about 18 min |
| all four, side by side | | 18 min |

- No run with slowed clocks failed. `kill` also passed once before these, on a2fd6ab.
- On 4954b44, the last actor of a killed node answered after 6.87 s, against a target of 6.5 s. The test reports that miss, and does not fail for it. The other two runs had 5.58 s and 5.01 s.
- The tests of running out of memory, in `internal/sandbox/gvisor`, also passed on the emulated machine, on 97466bd. They are not part of `make test-cgroup2`, because they compile their guest.
- The demo is `examples/demo.sh`, which is all that `make demo` runs once it has built. The building is done outside the emulated machine.
- The other scenarios have not been run on the emulated machine. `SCENARIO=NAME` picks one, but those that cut the network need nftables, whose modules the machine lacks.

## Wrong guesses

- *"The HPET is what makes it slow."* It was a part. We could not tell how large a part from the noise of the host: the demo took longer afterwards, at a higher load.
- *"The attack that uses up inodes needs more time."* It needed a limit. `/dev/shm` had been sized by the host's RAM, and now gives `ENOSPC` within 3 s.
