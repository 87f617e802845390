# Journal

One file for each key decision: the problem and how it showed, the options and their numbers, and what we got wrong.
Most figures were taken on a busy shared machine while the decision was being made, and say so. Where a folder has
an entry's name, it holds the experiment, or the design that lost.

Start with [baseline](baseline.md): every bar that we set, and whether it is met.

**What an actor is**
- [sandbox](sandbox.md): gVisor, and why not CRIU ([the prototype](criu))
- [file-tree](file-tree.md): an ext4 image, and why not overlayfs or FUSE
- [guest-network](guest-network.md): a TCP/IP stack in the node, and why not a TAP device
- [distrust](distrust.md): attacking it as a sentry that is taken over, a hostile image and a stranger
- [agent](agent.md): streams that outlast a move; and [base](base.md): when the ready template is made, first commands, and tools against native
- [egress](egress.md): wildcards, the cluster's own addresses and CDNs; and [hogs](hogs.md): what gave way under attack
- [out-of-memory](out-of-memory.md): killing the largest process before a leak reaches the cgroup; and [cgroup2](cgroup2.md): testing in an emulated machine
- [e2b](e2b.md): serving a client that has no request ids, and when its sandbox may sleep; and [e2b-speed](e2b-speed.md): twenty creates at once
- [service-clock](service-clock.md): why neither a wrong clock nor an outage deletes a sandbox
- [reboot](reboot.md): keeping the files and giving up the memory, old sandbox builds, and an actor's own limits; and [reboot-review](reboot-review.md): what a second reader found in it
- [intact](intact.md): real programs through hundreds of sleeps; and [suites](suites.md): CPython's tests and stress-ng through thousands
- [suspend](suspend.md): which of the guest's clocks stand still in a sleep
- [network-namespaces](network-namespaces.md): restoring the stacks that a guest makes for itself
- [processor-models](processor-models.md): waking on another make of processor

**Checkpoints**
- [format-and-index](format-and-index.md), [codec](codec.md), [compaction](compaction.md), [collection](collection.md)
- [forks](forks.md): sharing packs between actors, and freeing them
- [full-store](full-store.md): holding requests when saves are overdue, keeping room to delete, and copies whose puts failed
- [store](store.md): three copies, with no master; [repair](repair.md); and [store-at-size](store-at-size.md): up to a thousand servers
- [encryption](encryption.md): sealing each frame, where keys come from, and the cost; and [data-key](data-key.md): changing the join secret

**The promises**
- [routing](routing.md): where the mailbox lives, and how order is kept
- [registry-client](registry-client.md): why leases are not etcd's; and [lapsed-leases](lapsed-leases.md)
- [member-rejoin](member-rejoin.md): a registry member with an empty or old disk
- [catalog](catalog.md): a copy of the registry in the store, and why not a backup, a marker for each actor or a log for each node; and [catalog-review](catalog-review.md): what a second reader found in it
- [crashing-guests](crashing-guests.md): half an answer, and a guest that exits at every wake
- [timers](timers.md): keeping them in step with a guest that may roll back
- [door](door.md): when a request arrived, and why the router was late; and [starvation](starvation.md): refusing in time on a swamped machine
- [tokens](tokens.md): signed tokens, and how soon a revocation holds; [front-door](front-door.md): TLS, hostile clients, and a client that retries
- [steady-tests](steady-tests.md): hunting for tests that fail by chance; and [planted-bugs](planted-bugs.md): hunting for tests that pass by chance
- [model](model.md), [verify](verify.md), [one-machine-cluster](one-machine-cluster.md): how they are checked

**Operation**
- [drain](drain.md): streams, holds and a closing port in a rolling restart; and failover when the leader dies too
- [security-review](security-review.md): what a tenant, a guest and a stranger could still do
- [deploying](deploying.md): the guide, followed under systemd on five machines

**Speed**
- [pager](pager.md): faults, their windows, and giving up on prediction
- [memory-review](memory-review.md): an attack on the path of memory and files, and the two bugs that it found
- [heaps](heaps.md): what Node really touches, faults by userfaultfd, and [the window](fault-windows)
- [working-sets](working-sets.md): what to prefetch; and [matched-working-sets](matched-working-sets.md): telling from its first misses which request a wake has, and what a fill reads
- [streaming](streaming.md): why loading from packs stayed near 0.8 GB/s
- [parking](parking.md): giving up a sleeping guest's memory while its sandbox stays, and how it comes back
- [locality](locality.md): waking beside the packs, and reading them without a server
- [serial-reads](serial-reads.md): reading files ahead, and the sentry's restore
- [shared-files](shared-files.md): one cache of a template's files for a node, and reading folders ahead; and [watched-files](watched-files.md): restoring 10,000 of them
- [small-wakes](small-wakes.md): where the CPU time of one small wake goes
- [one-wake](one-wake.md): a timeline of a wake from the store, and what halved it
- [ladder](ladder.md): which guest is compressed, parked, closed or filled, and the `prefetch` call; and [ladder-review](ladder-review.md): what a second reader found in it, and in parking and shared files
- [eviction](eviction.md): which actor leaves RAM; and [memory-bound](memory-bound.md): how much there is
- [priorities](priorities.md): who goes first on the link to the store; and [admission](admission.md): a storm when that link is full
- [dashboard](dashboard.md): where an actor's timeline lives, and counting 2,000,000 actors without stopping the registry
- [command-line](command-line.md): how long to retry, a rollback between two commands, and completing one of 2,000,000 ids
- [guest-output](guest-output.md): keeping stdout through sleeps and crashes; [monitoring](monitoring.md): tracing page faults, and the cost
- [fleet](fleet.md): 1,000 nodes and 2,000,000 actors on one machine; and [ten-times](ten-times.md): what breaks beyond that
- [measuring](measuring.md), [peer-and-floor](peer-and-floor.md): the benchmark, and what it compares with

**Scale**
- [simulator](simulator.md): the target on virtual time, what broke there, and how near it is to a real run
- [machines](machines.md): 4, 16 and 50 real machines, a storm and a lost machine, and why growth misses its bar
