# Stopping a guest that waits, inside the sentry

2027-01-05. Status: in use.

A coding agent spends most of a turn waiting for a model, and a freeze cannot take its worker, because a freeze interrupts every task and hides which would wake.
So the sentry now has a *stop*: none of the guest's own code runs, while its kernel goes on. A stopped guest can be saved without becoming dirty, and can leave RAM with its connections.
Two more changes cut the processor time of a sandbox that passes on a model's words by a quarter.

    go test ./internal/sandbox/gvisor -run RealPrograms -v -stops-per-save 10 -bench Words -benchtime 500x     # after make build rootfs

All figures are from a virtual machine of 32 cores (AMD EPYC) at a load of 80 to 230, where it is dear to put a thread to sleep and wake it.
Variants ran side by side, so compare only within a table. [docs/waiting.md](../docs/waiting.md) says what the node does with a stop.

## Where a task is stopped

| option | result |
|---|---|
| `Kernel.Pause`, as a freeze uses | It interrupts every task, so afterwards all of them are runnable, and nothing says when data or a timer has come. |
| The host's cgroup freezer, or `SIGSTOP` | We did not try it. The sentry's TCP and timers would stop too, so the node would have to know every deadline. |
| Hold each task as it wakes from a sleep, as the prototype did | It cannot stop a task that computes. And a save must let every task past that point, after which all have run. |
| **Hold each task just before it returns to the application** | We chose this (patch 0140). One check serves a blocked guest and a computing one. |

So a system call that was waiting may end during a stop. `read` copies its bytes, and the task then waits at the check. That is the moment at which the guest is *runnable*.
The rule is exact by construction: a guest is runnable if and only if some of its code would have run. A wake-up that leads to nothing, such as an ignored signal, is dealt with in the sentry.
The sentry's work for a stopped guest is done with no worker. It is the rest of one system call, or one exit, for each task, and whatever its timers and packets cost. The guest's limit on processors covers it.

`Preempt` sets the same flag, and kicks every task out of the application with the platform's interrupt. That interrupt, unlike a task's, never cuts a system call short, so there is no `EINTR`.

## When a guest is blocked

The sentry counts the tasks that are neither in an interruptible sleep nor in a task stop (`vfork`, `ptrace`, `SIGSTOP`). gVisor's own two counts would not do, since both are zero for a moment when a task begins to wait for the disk.
These also count as not blocked: a task that waits for a page, asynchronous I/O, and a call to a FUSE server in the guest. A save must not find such a call half done (patch 0084), and a stopped server could not finish it.
For the same reason `Preempt` first waits for those calls, and new ones wait for `Continue`. A server that never answers makes each preemption take 5 s, as it does each freeze.

`StopIfBlocked` sets the flag and then looks at the count, and a task raises the count and then looks at the flag. So no task slips through.

**One thing is not exact.** If a task has just woken another, and Go has yet to schedule that one, both count as blocked. The stop then succeeds, and the guest is runnable at once, as if the wake-up had come a moment later.
That costs a needless stop and nothing else. To close the gap would take a change to every place in gVisor that wakes a task.

The hint costs a guest two atomic additions for each sleep and each wake-up. It is armed once for each period of running. After a `StopIfBlocked` that failed, the tasks must stay blocked for 1 ms before it comes again,
or a guest that blocks thousands of times a second would keep the node calling as often. We did not make the first hint wait too: at 270 stops a second, 1 ms each is a quarter of a worker.

Each piece of news is just the number of the period that it is about, so the node can drop one that comes late. A sentry that sends more than one for a period is no longer listened to.

## A save that leaves the guest waiting

gVisor can save a task only once it has backed out of its system call. Afterwards the task goes back to the application, whose next instruction makes the call again. That is why each save made the guest run.

During a stop, the sentry makes that call itself, with the registers that the instruction would have left. The task goes back to waiting, and never reaches the check.
Calls that patch 0082 continues already did so. A call that ended, or failed with `EINTR`, makes the guest runnable, as it should. So does any call of a traced process, whose tracer must see it.

The saved state is the same as that of a freeze. So a restore needs to know nothing of stops, and still resets outside connections.
The exception is a `connect` that has had no answer (patch 0142). It has carried no bytes and no keys, so it sends its `SYN` again a second after the restore.

## What the sentry does after the cut

A stopped guest's TCP acknowledges bytes that the checkpoint lacks. `RanSinceCut` ignores them. It asks only whether any of the guest's code has run. We think that is safe, for these reasons.

1. **A checkpoint never had a claim on those bytes.** A restore resets every outside connection, and throws away what it had received, before the cut or after. No restored guest can read on from a gap.
2. **The guest has not acted on them.** A system call may have copied them to its memory, but no instruction has seen them. So nothing that the guest has said or stored depends on them.
3. **The far end learns nothing false.** An acknowledgement never meant that a program had read the bytes. And the node's stack has always acknowledged them before the guest's did.
4. **What goes out after the cut was written before it.** That is what was in a socket's buffer, or the rest of a `write` that was waiting. It passes the gate like any output. A `splice` can pass on later input, but one call's worth only, and between connections that a restore resets.
5. **So the live sandbox is one possible future of the checkpoint, and a restore is another.** They differ by time and input from outside, as a frozen sandbox and its head always have. A timer's signal may kill a process in the first. It does so in the second too, when the timer runs out.

Two things are left to the node. A *request* that it has written to a stopped guest is not in the checkpoint, whatever `RanSinceCut` says, so that actor must not be released. And a release still resets calls in progress, so it loses no state but may cost a repeated call.

Pages that a system call changed after the cut differ from their digests. So a lowering leaves them in RAM, and the next save writes them.

## Leaving RAM

| option | result |
|---|---|
| Close the sandbox, and restore it with its connections, as the prototype did | It added 7.8 s to a turn and not 1.5. Timers stood still, and a mistake could give a connection to a fork. |
| Pause the kernel for the lowering | We did not build it. Nothing could say that the guest was runnable for as long as the lowering took, and each task would touch its pages again as it went back to waiting. |
| **Keep the sentry, and hold each task as it wakes** | We chose this (patch 0141). It is the prototype's check, used only from a lowering until the guest goes on. |

A held task touches no page, and makes the guest runnable at once, also in the middle of a lowering. The pager needed no change, so a damaged image is dealt with as before: those pages come from the checkpoint.

The trap was the clock. Reading it can write the guest's VDSO page, which waits for a lowering to end, and every packet and timer reads it. So the sentry keeps those parameters aside until the hold ends.

We missed a second trap at first, and found it by reading every place where gVisor blocks. A paused task holds no locks, but a held one is in the middle of its system call.
That matters only for a call to a FUSE server, which a page fault can make with its address space locked. So the sentry refuses to lower a guest that has such a call waiting.

The sentry buffers no more for a stopped guest than for one that does not read, which is each socket's receive buffer. In `TestAStoppedGuestBuffersLittle` the guest's stack and the node's together took 1.5 MiB of a flood.

## Testing

`TestRealProgramsUnderRandomStops` runs curl, Node, Python, `sleep`, a limit on processor time, and the kernel's stories about `ptrace`, FUSE, seccomp and blocked calls.
It continues the guest only after the guest has said that it is runnable, so one lost wake-up would hang it. Eight runs passed, with 14,605 stops, of which 12,931 were preemptions. They had 1,874 saves, followed by 777 lowerings and 370 freezes.

We then broke five things, one at a time, to see a test fail. Two tests passed all the same, and we made them stricter.

| what we broke | the test that fails |
|---|---|
| A task goes back to the application after a save. | `TestASaveLeavesAStoppedGuestWaitingAndClean` |
| The clock's parameters are written during a lowering. | `TestAGuestBecomesRunnableWhileItIsBeingLowered` |
| A restore resets a `connect` that has had no answer. | `TestAConnectWithNoAnswerCarriesOnAfterARestore` |
| A task that wakes is not held. | `TestALoweredGuestKeepsItsConnections`, since it counts the pages that came back |
| `Preempt` does not wait for calls to a FUSE server. | `TestRealProgramsUnderRandomStops`, since it saves at every other stop of that story |

No test covers the refusal to lower a guest during a page fault on a FUSE file.

## What a word costs

A turn of the real agent took 10.5 CPU-seconds. `perf` put 36% of that in the node, 35% in the sentry, and 29% in the guest's own processes. These are the sentry's shares:

| where | share of the sentry |
|---|---|
| tasks: system calls, and the handoff to the guest's host process | 34% |
| `sysmon`, the monitor thread of Go's runtime | 27% |
| Go's scheduler, waking threads and putting them to sleep | 23% |
| the link and TCP | 10% |
| the ticker of the processor-time clock | 2% |
| saves | under 1% |

We had guessed that systrap's polling and the saves were the cost. Polling was 7% of the sentry, and its part of a save is nothing. It is nearly all threads going to sleep and waking.
`sysmon` wakes every 20 µs for the first millisecond or more after each time that the sentry has been idle, which is 40 times a second.

`BenchmarkWords` has two Node processes pass on 40 words a second. The table has the sandbox's processor time for a word, in µs. Each figure is one run of 500 words.

| variant | left running | stopped after each word |
|---|---|---|
| before | 5,500, 5,700, 5,980 | 7,000, 7,060, 7,060 |
| never polling, which would slow down tools | 4,900 | 6,600 |
| a timer slack of 0.3 ms for `sysmon`, set by the node | 4,940 | 6,040 |
| a timer slack of 1 ms | 4,420, 4,360 | 5,560, 5,300 |
| `go-runtime.patch`: `sysmon` sleeps for 1 ms while a processor is idle | 4,560 | 5,540 |
| **that, and no polling until 16 calls have come close together (patch 0143)** | **4,100, 4,440** | **5,080, 5,180** |
| those, and no turn of Go's scheduler before a task sleeps | 4,180 | 5,200 |

The timer slack needs no patch to Go, and we nearly took it. But each thread that `sysmon` starts inherits the slack, and would then be late for the guest's timers.
It also slows `sysmon` just when it is needed, which is when every processor is held by a thread in a system call. The patch leaves that case alone.
Its price is that the sentry shares no compiled packages with the rest of the build, which adds about 120 CPU-seconds to a first build.

**What else was tried.** The threads that wait for the link and for the node's calls each keep one of Go's processors meanwhile, and so keep `sysmon` awake.
Having them give it up cut `sysmon`'s sleeps from 20 for each word to 8, and saved nothing: 3,720 and 3,840 µs, against 3,860 and 3,720. Other threads woke more often.

**What it costs.** A small request to a guest with one processor takes 0.2 to 0.6 ms longer. The table has medians from guests that took turns, in ms. The last five rows had a load of 75, and are mostly noise.

| work | before | now |
|---|---|---|
| an echo of one byte, with one processor | 1.21 | 1.19 |
| an HTTP request on a new connection, with one processor | 2.72 | 2.92 |
| a thaw, such a request and a freeze, with one processor | 3.60 | 4.16 |
| a thaw, such a request and a freeze, with four processors | 14.1 | 11.5 |
| `ls` ten times | 437 | 386 |
| Python importing two modules | 204 | 204 |
| `sha1sum` on Python's library, eight at once | 414 | 393 |
| 30 MB through three `cat`s | 256 | 394 |

## What a stop costs

A stop and a continue are two calls to the sentry and two pieces of news. In `BenchmarkWords` they add 0.7 to 1.3 ms of processor time in the sandbox, and 0.7 to 1.1 ms in the node.
A word alone takes 3.7 to 4.4 ms in the one, and 1.3 to 1.5 ms in the other.

With six real agents on one worker, those calls were 5% of all samples, without the scheduling that they cause. A word in shared memory could replace `StopIfBlocked`, and perhaps halve that.
We did not build it, since the node would then share the stop's state with a sentry that it does not trust. Fewer stops gain more, and those are the node's to choose.

## A whole turn

**These changes alone miss the target** of 5 CPU-seconds and 12 MiB for a turn. They save nothing in the store, where the cost is the pages that Node changes between two saves.
These runs are from before the node put off its saves or gathered words. Each has 7 to 12 turns of different lengths, so they say less than `BenchmarkWords` does.

    bin/torpor bench agents --per-worker 6 --mid-turn 1 --duration 60s --phases shared     # after make build agents-rootfs

| run | load | CPU-seconds, in all and in the node | stored, MiB | a word's lag at p99, s | turns stalled |
|---|---|---|---|---|---|
| before, eight agents with a worker each, under `perf` | 80 | 10.6, 3.6 | 18.8 | 0.13 | 0 |
| before, six agents with a worker each | 84 | 8.1, 3.0 | 17.5 | 0.08 | 0 |
| now, six agents on one worker, under `perf` | 47 | 12.3, 5.5 | 24.5 | 0.20 | 0 |
| now, six agents on one worker, first run | 91 | 9.9, 4.5 | 17.3 | 0.14 | 0 |
| now, six agents on one worker, second run | 202 | 8.5, 4.3 | 25.2 | 4.9 | 0 |
| now, six agents on one worker, third run | 415 | 8.4, 4.4 | 26.7 | 19 | 9 of 12 |

Every answer was right in every run, and no call was repeated. We take the stalls of the last run to be queueing: a guest keeps its worker while it waits for the host's processors, and six shared one. We did not confirm that.
