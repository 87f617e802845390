# Running a cluster on one machine

## The problem

`torpor up` is both the first thing that a user runs and the rig for every fault test. Tests kill its processes and start them
again from outside, and dozens of clusters run at once. It must still stop exactly its own processes, and never fight over a port.

## Which process is ours?

- **The pid in `cluster.json`.** Pids come round quickly on a machine that starts sandboxes all day. Not safe alone.
- **The pid and its start time.** A test that restarts a process would have to record both.
- **The pid and its command line.** A store server becomes SeaweedFS by `exec`, and its command line changes.
- **A POSIX lock in the process's folder.** Chosen. Each role needs a lock anyway, and `F_GETLK` names the holder. Unlike `flock`,
  it is not inherited, so a sandbox that outlives its node does not hold it. It does survive `exec`. We open a pidfd, ask
  again, and then signal. The command line covers only the moment before the lock is taken.

The lock has a trap: a process loses it by closing *any* descriptor of that file. Nothing else may open `DIR/lock`.

## Which ports are ours?

Binding port 0 and closing it gives a port in the range of outgoing connections, one of which may take it while a test has the
process down. So ports are picked outside that range. Two clusters could still pick the same one before either binds it,
so `torpor up` claims each with an abstract Unix socket. Unlike a lock file, that leaves nothing behind after SIGKILL.

A stopped cluster has no claims. If a port has gone when it returns, a node or store server moves, and says so in the registry.
A registry member cannot, and the start fails with a message.

## Stopping with the servers dead

`torpor up` restarts nothing. But a node cannot save without a quorum and three store servers, so a stop after such a failure would
wait two minutes and then lose work. The stop alone therefore restarts them first.

## Figures

On a busy 32-core machine, with no actors; one run each.

| | until it serves | to stop |
|---|---|---|
| one node | 0.3 s | 0.07 s |
| four nodes | 3.2 s | 0.5 s |
| six clusters of four nodes at once, half with `--netns` (load 180) | 6.2 to 6.5 s | 1.7 to 2.3 s |
