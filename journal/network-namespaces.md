# Network namespaces through a sleep

2027-01-05. Status: in use, as patches 0060 to 0063.

gVisor restored only the root namespace's network stack, so one connection inside `unshare -rn` made every later wake hang.
We now save and restore every stack whole: interfaces, addresses, routes, iptables and sockets.
On the way we found more defects in the restore of a stack, two of which the root namespace had too.

    go test ./test -run 'KernelStories|SourcesNetworkNamespaces'
    go test ./internal/sandbox/gvisor -run NamespacesComeAndGo

## The problem

Coding agents run their commands in `bwrap --unshare-net` or `unshare -rn`. A pause of such an actor succeeded. After the next wake, a
listener in that namespace accepted no connections. If there had been a connection in it, the wake hung for 30 s and failed. So did every
later wake, and those of the actor's forks.

gVisor did save those stacks. But at a restore it gave each namespace a new, empty one, while the sockets still pointed to the saved one,
which nobody started. TCP's restore has counters for the whole process: listeners wait until every connection that was loaded has been
restored. So the root namespace's listener, which is the actor's server, waited for a connection in a stack that nobody would restore.

## The options

We built only the last option, and rejected the others by reasoning.

| option | verdict |
|---|---|
| Refuse `CLONE_NEWNET` | It breaks the programs that we are here to run. |
| Reset the connections of other namespaces at a restore | The wake works, but the actor is not intact. |
| Make the interfaces again from a description, as is done for the root | The guest can change them, so we would have to describe addresses, routes, veth pairs and bridges ourselves. |
| **Save the interfaces** | Chosen. gVisor already does so for tun devices. An inner stack has no link to the host, so all of its interfaces can go that way. |

The stacks are found through a list of their own, and not by walking tasks. A namespace can be kept alive by only a socket, a descriptor,
a bind mount, or a descriptor in flight on a unix socket, and a walk would have to know each of those.

Three details took most of the thought.

- **A restore has phases across stacks.** It restores the sockets of all of them, then waits once, and only then starts their workers.
- **A dead namespace can still be in a checkpoint,** for instance through an open file of `/proc/net`. Its sockets count towards the wait
  too, so it is restored, but never started. gVisor destroyed a stack on a goroutine of its own. That could remove one end of a veth pair
  from a live stack while a save was writing it, so it is now done at once, under the lock that a save holds.
- **Packets inside a veth pair are not saved.** A save first lets them reach their sockets. It gives up after a second, since bridges in a
  loop would never drain.

## What else we found

A *story* is one case of `TestKernelStories`, in which a guest sets something up, sleeps, and checks it after the wake.

| defect | how it showed | patch |
|---|---|---|
| A restore cleared the segment size for segmentation offload, which veth uses | The sentry divided by zero at the first send | 0060 |
| A bridge's table of addresses could not be saved, and a veth pair's queue was not made again | We found it by reading | 0060 |
| TCP's timers for retransmissions, window probes and keepalives did not start after a restore, in any namespace | We found it by reading. The story `retransmission` then hung | 0061 |
| The timer for IP fragments had no function after a restore, in any namespace | We found it by reading. The story `ip_fragments` then crashed the sentry after 30 s | 0062 |
| iptables rules were forgotten | We found it by reading. In the story `firewall`, a dropped packet got through | 0063 |

Ten kinds of iptables match and two kinds of iptables target cannot be saved, so patch 0063 keeps the last `setsockopt` for each table and
makes it again. Tracked connections were not kept until [NEW-159](bugs/NEW-159.md).

## With real programs

Each of these ran in an actor that was dropped and moved all the while, with `make suites SUITES_FLAGS='-every 100ms -command "..."'`. All
gave the right answers.

| program | sleeps |
|---|---|
| 20 MiB over 127.0.0.1 and ::1 in `bwrap --unshare-all`, three times, and then bubblewrap under `strace -f --seccomp-bpf` | 29 |
| `ip netns` and `ip link add type veth`, with 136 connections of up to 1.8 MB, each checked by its hash | 50 |
| `ip netns` and a veth pair, with `iptables-legacy` rules for conntrack, owner, REJECT and REDIRECT, which were listed again at the end | 18 |

Namespaces that have ended cost later checkpoints nothing: the kernel's state was 79 KB after 20 of them, and 81 KB after 80, with 200
restores between.

## A wrong guess

We expected that patch 0012, which resets outside connections at a restore, would also cut those across a veth pair or a tun device. An
inner stack is simply exempt from it. Patches 0015 to 0017 go by the node's address, 169.254.7.1, and needed no change: an inner namespace
has no way to the node or to the root namespace.
