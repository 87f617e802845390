# Following the guide

2027-01-04. Status: a record of two trials. The backup that the guide then described was replaced by [the catalog](catalog.md).

We followed the deployment guide on five machines under load, through restarts, an upgrade, a drain, and machines that joined and left.
None of those rolled an actor back, and the guide misled us in three places. But the first run does not count as a pass, because its faults were timed by clocks that disagreed.
A second rolling restart, timed by one clock, passed.

    torpor verify rolling drain

The trials were run by hand, and their histories were not kept. That command is the nearest on one machine. [roll.py](deploying/roll.py) is the second trial's script.

## The setup

We followed [docs/deploy.md](../docs/deploy.md) once, on five virtual machines of 4 cores and 16 GiB, with Linux 7.3 and cgroup v1.
A script cut the commands out of the page, and changed only the addresses and the sizes (4 workers, 8 GiB, 10 GiB of cache).

Those machines do not boot with systemd. So on each, systemd 252 ran as pid 1 of new pid, mount and cgroup namespaces, with only journald and the message bus beside our units.

## The record

`torpor verify load --gentle` ran for 240 s over TLS, through four routers, with 40 actors and 40 visits a second. Five more actors were always busy with requests or streams of 7 s.
We call the machine that ran this load the *recorder*.

| what we did during the load | time taken |
|---|---|
| (before the load) the first start, until all served | 2.5 s |
| a restart of every process, machine by machine | 10.3, 7.1, 6.9 and 8.0 s |
| an upgrade, with the sandbox's build under a new name | 7.8, 8.4, 9.3 and 5.1 s |
| a drain of a node with 7 actors; then a restart, after which it was still drained, and `undrain` | 0.3 s for the drain |
| a fifth machine joined, and went on to answer 588 requests | |
| the fourth machine left: a drain, its 281 packs moved, and its units stopped. It then joined again with empty disks | 26 s in all |

In at least four of the eight restarts, the registry's leader was on the restarted machine. There were 13,523 operations and 6,899 answers, 164 of them slow.

- **No actor was rolled back, and no request got a 502,** except in the guests that the load tells to crash, and in actors that it deletes. Three other streams were broken off, each by a client's own pause.
- No call that was willing to wait 10 s was refused. 16 moves to a draining node got 503, as did 172 requests that were willing to wait less. 902 connections to stopped routers were refused.
- Afterwards `torpor store check` found three good copies of everything.

**The checker failed the history at first,** for two connections that were refused 4 and 12 ms after a restart had ended. We had noted each
fault's times on the machine that it struck. The guests' own timestamps show those two machines' clocks 5 to 22 and 9 to 26 ms behind the recorder's.
With the faults moved by the middle of those ranges, the same history passes. `verify judge --help` now says whose clock to use.

**A reviewer's verdict: likely, but not proved, so do not count this run as a pass.** Judging the same files again gave the same failure, and the same pass after the move.
But the amount was chosen after the failure was seen, and the record only bounds it. Those clocks also drifted, by about 1 ms in 30 s. Around the first refusal, which came 3.8 ms late, the clock was at least
5.4 ms behind, so that refusal is explained. Around the second refusal, which came 12.5 ms late, the clock was 8.6 to 25.5 ms behind. With the faults moved by only the least amounts, the checker still fails the second.
The code suggests that the clocks were the cause: a node listens before it tells systemd that it is ready, and that router answered a request that was sent 2 ms later.
Nobody else can check any of this, since neither the history nor the faults are kept here. [A new run](#a-second-rolling-restart-timed-by-the-recorders-clock) took its faults' times from the recorder's machine. No other check objected, and none of the figures above depends on the move.

With the load over, systemd restarted a node and a store server after SIGKILL, reported a store server that could not start, and on the way to a shutdown stopped the node first.

## A second rolling restart, timed by the recorder's clock

Someone who wrote none of Torpor replaced that test. **The method was committed before the run.**

- There are five machines of 4 cores, set up as above but without systemd. The load is the same: `--gentle` for 240 s over TLS, through four routers, with 40 actors and 40 visits a second, and a random seed.
- On each machine in turn, [a script](deploying/roll.py) waits for `torpor ready --nodes 4`. It sends SIGTERM to the node, the store server and the registry member, and waits for each to exit.
  It starts them in the other order, and waits for each as its unit would. That makes 11 faults. Every member is restarted, so the leader is too.
- **No struck machine's clock is read.** The script asks the recorder's machine for the time over an open connection, and sends SIGTERM when it has the answer. It asks again as soon as the new process
  says `READY=1`, or `torpor store await` returns. Those two answers are the fault's start and end, with nothing added.
  So each window holds the true one, and is wider at each end by less than that question's round trip, which is noted, plus the script's own step.
- A router may refuse connections only inside its own node's window. To see whether the slack hid anything, we count the refusals that fall within 50 ms of either end.
- It is run once and judged once. It passes if the load and `torpor verify judge` both exit with 0, every process stops with 0, and `torpor store check` passes afterwards.

**It passed,** with the build of `df1809c` and seed 2990411745. Nothing was adjusted. There were 12,890 operations and 6,845 answers, and all 11 faults struck live work.
The members on machines `b` and `c` were each the leader at the check before their turn. Each machine's restart began 0.8 to 1.8 s after the one before had ended.

| machine | the node's window | refused connections | first refusal, after the window's start | last refusal, before the window's end | round trips at the start and the end |
|---|---|---|---|---|---|
| `a` | 7.9 s | 104 | 1.27 s | 12 ms | 2.1 and 3.2 ms |
| `b` | 6.4 s | 84 | 1.05 s | 81 ms | 2.3 and 1.8 ms |
| `c` | 5.2 s | 57 | 1.18 s | 57 ms | 2.1 and 2.3 ms |
| `d` | 6.0 s | 88 | 1.01 s | 54 ms | 1.6 and 2.0 ms |

- All 333 refusals lie wholly inside their router's window. One is within 50 ms of an end, and it ended 12 ms before it, which is nearly four times that round trip. The script's own step was not measured.
- No restart rolled an actor back: the 49 rollbacks are the 49 crashes that the load asked for. Each of the 84 `interrupted` requests met such a crash or a deletion.
  Two streams were cut, each by a client's own pause, and neither during the restarts.
- 251 requests got `not_delivered`. Two were moves to a draining node, and the rest were willing to wait less than 5 s.
- All 11 processes stopped with 0, and `torpor store check` found three good copies of everything.

This is one round, which took 30 s of the 240. It does not repeat the first run's upgrade, drain, joining and leaving, or use systemd, so those still rest on the first run. The history (1.8 MB compressed) is not kept here.

An outsider read the method, the script and the record, and found this test as strict as the first for restarts, though it restarts nodes four times and not eight.

## Where the guide misled us

- **The order of the units in `systemctl try-restart` matters.** We had trusted `After=`. But `systemctl` queues one job at a time, and with the node named last, the registry member
  and the store server were gone 4 s before it. No harm came, since the cluster can spare one of each. The second round named the node first, and so does the guide.
- `torpor ready --nodes 4` failed just after the first start, because two other machines were 0.2 s behind. It now has `--wait`.
- The trial certificate did not cover the fifth machine.

## Choices in the units

- **The process of a store server replaces itself with SeaweedFS,** which cannot tell systemd that it is ready. A parent that stayed to do so would change what the pid in `cluster.json` means. So `ExecStartPost` runs `torpor store await`.
  systemd does not restart a service while that command runs, so the command must notice a server that has died.
- **The secret is a file of mode 0600,** and not a systemd credential. All three services run as root, and the operator's commands need the file anyway.
- **No start has a timeout.** A member that is catching up on 2,000,000 actors needs minutes, and killing it would only make it start again.

## Not tried

We did not try a real boot, cgroup v2, a firewall, a load balancer, a bucket, restoring the backup that we took, replacing a registry member's machine, or an upgrade between two programs that really differ.
At each restart SeaweedFS logs "volume growth frozen", which is harmless: its volumes are fixed.

## `torpor doctor`

`torpor doctor` calls the parts of the node's own check one by one, so the two cannot disagree. Its test breaks things for real, inside namespaces: a seccomp filter takes system calls away,
mounts hide devices, cgroups and programs, and a cgroup limits threads. For two of the machine's own sysctls, the test only mounts a file over the real one. Nothing tests a processor that lacks features.
Most of the doctor's thresholds are reasoned, not measured. It does not start a sandbox, since on cgroup v2 that would move the caller's shell into another group.
