# Running a cluster on one machine

2027-01-04. Status: in use.

`torpor up` must stop exactly its own processes, and never share a port, while tests restart those processes and run dozens of clusters at once.
It knows a process by the POSIX lock in that process's folder, and it claims each port with an abstract Unix socket.
Nothing is left behind after SIGKILL. One node serves after 0.3 s, and four nodes after 3.2 s.

    go test ./internal/admin/localcluster

## The problem

`torpor up` is both the first thing that a user runs and the rig for every fault test. Tests kill its processes and start them
again from outside, and dozens of clusters run at once. It must still stop exactly its own processes, and never fight over a port.

## Which process is ours?

- **The pid in `cluster.json`.** Pids are reused quickly on a machine that starts sandboxes all day, so a pid alone is not safe.
- **The pid and its start time.** A test that restarts a process would have to record both.
- **The pid and its command line.** A store server becomes SeaweedFS by `exec`, and its command line changes.
- **A POSIX lock in the process's folder.** Chosen. Each role needs a lock anyway, and `F_GETLK` names the holder. Unlike `flock`, it is not
  inherited, so a sandbox that outlives its node does not hold it. It does survive `exec`. To stop a process we open a pidfd for the holder,
  ask again who holds the lock, and then send the signal. We go by the command line only in the moment before a new process has taken its
  lock.

The lock has a trap: a process loses it by closing *any* descriptor of that file. Nothing else may open `DIR/lock`.

## Which ports are ours?

Binding port 0 and closing it gives a port in the range of outgoing connections, and such a connection may take it while a test has the
process down. So ports are picked outside that range. Two clusters could still pick the same one before either binds it,
so `torpor up` claims each with an abstract Unix socket. Unlike a lock file, that leaves nothing behind after SIGKILL.

A stopped cluster has no claims. If another program has taken a port when the cluster starts again, a node or store server moves to a new
port, and records that in the registry. A registry member cannot move, and the start fails with a message.

## Stopping with the servers dead

`torpor up` restarts nothing. But a node cannot save without a quorum and three store servers, so a stop after such a failure would
wait two minutes and then lose work. So there is one exception: when it is told to stop, it first restarts those servers.

## Figures

Each row is one run on a busy 32-core machine, with no actors.

| cluster | until it serves | to stop |
|---|---|---|
| one node | 0.3 s | 0.07 s |
| four nodes | 3.2 s | 0.5 s |
| six clusters of four nodes at once, half with `--netns` (load 180) | 6.2 to 6.5 s | 1.7 to 2.3 s |
