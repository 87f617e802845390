# Journal

The journal has one entry for each key decision. An entry says what the problem was, which options we tried and with what results, and what we got wrong.
Most figures were taken on a busy shared machine while the decision was being made, and the entry says so.

Read [docs/architecture.md](../docs/architecture.md) first, and keep [the glossary](../docs/glossary.md) at hand. Then start here:

- [targets](targets.md): every figure that Torpor should reach, in one place.
- [baseline](baseline.md): which targets for speed were met and which were missed, and why.
- [bugs](bugs/README.md): one entry for each bug that an audit found, or that turned up while those were being fixed.
- [cost-of-fixes](cost-of-fixes.md): what the fixes of those bugs cost in time and in availability.
- [early-experiments](early-experiments.md): the prototypes and measurements that came before the first design.

## How an entry is laid out

Every entry begins with the same four parts, and a test in `internal/lint` checks them:

1. A title.
2. A line with the date on which the entry was added, and its status today. The status says whether the design is in use, replaced or never built, or that the entry is a record.
3. A summary of about three lines: the problem, the choice, and the result or the cost.
4. An indented command that reruns the experiment, from the top of the repository. If it cannot be rerun, the entry says so and gives the nearest command.
   Most commands need root, and `make build` first.

The body describes the code as it was on that date. It keeps every figure, every missed target and every wrong guess, even after the code has changed.
A *load* is the machine's load average. Several figures in one cell are usually several runs.
A folder with an entry's name holds its experiment, or the design that lost. List each new entry below.

## What an actor is

- [sandbox](sandbox.md): why actors run in gVisor, and not under CRIU. [criu/](criu) has the prototype.
- [file-tree](file-tree.md): why an actor's files are an ext4 image, and not overlayfs or FUSE.
- [guest-network](guest-network.md): why each guest's network ends in a TCP/IP stack in the node, and not in a TAP device.
- [network-namespaces](network-namespaces.md): restoring the network stacks that a guest makes for itself.
- [suspend](suspend.md): which of a guest's clocks stand still while it sleeps.
- [waiting-in-the-sentry](waiting-in-the-sentry.md): how the sentry stops a guest that waits, saves it without waking it, and what each word of a model costs.
- [processor-models](processor-models.md): waking an actor on another make of processor.
- [out-of-memory](out-of-memory.md): killing a guest's largest process, and not the whole guest, when it runs out of memory.
- [created-images](created-images.md): having `template create --image` share layers, and shipping an image of Torpor itself.
- [rebase](rebase.md): moving an actor to another template, with a trial first and a way back.
- [trial](trial.md): what the trial of a rebase may show to the outside.
- [reboot](reboot.md): keeping an actor's files while giving up its memory, moving to a new sandbox build, and changing its limits.
- [reboot-review](reboot-review.md): what a reviewer found in reboots, the handling of a full store, and the killing of processes.
- [intact](intact.md): running real programs through hundreds of sleeps.
- [suites](suites.md): running CPython's tests and stress-ng through thousands of sleeps.
- [near-timers](near-timers.md): letting near timers run out before a freeze.
- [random-generators](random-generators.md): random generators in copies of a guest.
- [unread-bytes](unread-bytes.md): bytes that a guest has not read.
- [quiet-turns](quiet-turns.md): a turn that goes quiet.
- [template-builds](template-builds.md): template builds.
- [template-names](template-names.md): template names.
- [containers-inside](containers-inside.md): podman and Docker inside an actor.
- [privileged](privileged.md): how a guest gets the privileges that Docker needs, and why no checkpoint can carry them.
- [core-files](core-files.md): core files and vmstat.
- [split-requests](split-requests.md): cutting in the middle of a serial request to keep its sync, and `in_part`.
- [rewind](rewind.md): rewinding an actor in place.
- [shared-volumes](shared-volumes.md): volumes that several actors mount.

## Running commands in an actor

- [agent](agent.md): the server inside an actor, and how a command's streams outlast a move.
- [base](base.md): when the ready-made template is built, what a first command costs, and how tools compare with the host.
- [awake](awake.md): why `git status`, `rg` and `gcc` were slow in an actor that is awake, and the patches that speed them up.
- [flat-tools](flat-tools.md): things that lost: sharing less between a tool's threads, a sentry built with a profile, and keeping `stat`'s answers through a sleep.
- [direct-handoff](direct-handoff.md): handing a system call over on one processor, cheaper starts and opens, and leaving waiting processes out of a wake.
- [e2b](e2b.md): serving E2B's SDK, which sends no request ids, and when an E2B sandbox may sleep.
- [idle-sandboxes](idle-sandboxes.md): what an idle Claude Code and Codex do, and how rarer saves and batched timers cut their cost.
- [e2b-running](e2b-running.md): how a running E2B sandbox makes progress, and what that costs while it only waits.
- [e2b-speed](e2b-speed.md): the time to create twenty E2B sandboxes at once.
- [service-clock](service-clock.md): why neither a wrong clock nor an outage deletes an E2B sandbox.
- [durable-commands](durable-commands.md): durable commands and copies.
- [late-output](late-output.md): output that nobody reads.
- [raw-copies](raw-copies.md): raw bytes for commands and copies.
- [ssh](ssh.md): ssh and forwarded ports.
- [base-tools](base-tools.md): a base for a day's work.
- [code-interpreter](code-interpreter.md): the code interpreter.
- [detached-jobs](detached-jobs.md): a detached command keeps running.
- [e2b-domain](e2b-domain.md): E2B_DOMAIN, and a preview's name with one label.
- [previews](previews.md): which headers of a preview are Torpor's, and which proxies it believes.
- [e2b-names](e2b-names.md): how any name of E2B's becomes one of Torpor's.
- [e2b-idempotency](e2b-idempotency.md): `idempotencyKey`, the retention of paused sandboxes, and a run of Python's SDK.
- [e2b-network](e2b-network.md): a network for one E2B sandbox.
- [clients](clients.md): the clients in Python and TypeScript, and `torpor mcp`.

## Checkpoints and the store

- [format-and-index](format-and-index.md): how a checkpoint is stored, and how a page is found in it.
- [codec](codec.md): which compression packs use.
- [compaction](compaction.md): keeping an old actor's packs few and small, as a part of each save.
- [collection](collection.md): deleting the packs that no checkpoint uses.
- [forks](forks.md): sharing packs between actors, and freeing them.
- [store](store.md): keeping three copies of each pack, with no master server.
- [repair](repair.md): replacing lost and damaged copies, with no coordinator.
- [store-at-size](store-at-size.md): the store's costs with up to a thousand servers.
- [full-store](full-store.md): holding requests when saves are overdue, and recovering when the store's disks are full.
- [builds-in-store](builds-in-store.md): sandbox builds in the store.
- [edit-bytes](edit-bytes.md): the bytes that one edit writes.
- [catalog-servers](catalog-servers.md): the catalog has five named servers.
- [backups](backups.md): backups of a running cluster.
- [cold-tier](cold-tier.md): the cold tier.
- [store-bytes](store-bytes.md): what every byte in the store is for, and the tidying of sleepers that are not yet cold.
- [tidying-tested](tidying-tested.md): a second reader tries tidying, crowded fills and far sweeps.
- [exports](exports.md): exporting and importing one actor.
- [mirrors](mirrors.md): the reviewers keep the indexes, and answer for them.
- [cold-claims](cold-claims.md): claims on the cold tier.

## Keeping the promises

- [routing](routing.md): where an actor's queue of requests lives, and how their order is kept.
- [door](door.md): how the listener knows when a request arrived, and why refusals came late.
- [starvation](starvation.md): refusing requests in time on a machine that is short of CPU time.
- [confirms](confirms.md): bounding the load that streams put on the registry, and speeding up uploads through the gate.
- [registry-client](registry-client.md): why we wrote our own client for etcd, and do not use etcd's leases.
- [lapsed-leases](lapsed-leases.md): why a node whose lease ran out can carry on with its actors.
- [lifelines](lifelines.md): telling a node whose process has died from one that is only silent, so that its actors need not wait for its lease.
- [member-rejoin](member-rejoin.md): detecting a registry member that has an empty or old disk.
- [catalog](catalog.md): keeping a copy of the registry in the store, which replaced backups.
- [catalog-review](catalog-review.md): what a reviewer found in the catalog.
- [crashing-guests](crashing-guests.md): a guest that dies in the middle of an answer, or at every wake.
- [timers](timers.md): keeping timers in step with a guest that may be rolled back.
- [fsync](fsync.md): what a guest's fsync means.
- [revisions](revisions.md): what a client has seen: revisions, and counts of rollbacks.
- [unheld-work](unheld-work.md): counting the loss of work that no hold covers.
- [catalog-model](catalog-model.md): models of the catalog, and a catalog with terms.
- [node-log](node-log.md): a fenced log for each node.
- [concurrent-requests](concurrent-requests.md): concurrent requests.
- [fate-of-a-request](fate-of-a-request.md): when a repeat is told that its request ran.
- [keepers](keepers.md): keepers: the log's disk, its wire and its hosts.
- [silent-nodes](silent-nodes.md): giving up a silent node before its lease ends.
- [grace](grace.md): letting a guest run on before a freeze or a commit.

## Checking the promises

- [verify](verify.md): recording what clients see under faults, and the result of every such check.
- [promises-check](promises-check.md): checking the frozen list of promises after the fixes, with every run and every broken rule.
- [record-of-format-10](record-of-format-10.md): records of clients with lone routers, shared memory, sweeps and rebases, and what keeps the whole check from passing.
- [whole-check](whole-check.md): the first whole check in which every rule held, how near each limit came, and why a check of the store can be slow.
- [last-check](last-check.md): the whole check of d943f55a, why two requests were overtaken and a takeover was late, and the verdict on each promise.
- [fixes-by-format](fixes-by-format.md): the fixes of formats 5 to 10, which the changelog leaves out.
- [varied-in-turn](varied-in-turn.md): `packed --varied` on formats 8 and 10, three runs each.
- [older-figures](older-figures.md): the figures of earlier commits that the page of benchmarks once had.
- [short-records](short-records.md): records of about ten minutes for format 9, and a node that stopped with no cause.
- [records-across-disks](records-across-disks.md): records of clients through rebuilds, backups, full stores, and old or damaged disks.
- [record-of-format-8](record-of-format-8.md): records of clients under faults, after the fixes that made format 8.
- [last-record](last-record.md): records of clients through rebuilds, restores and full servers, with WebSockets, series, revisions and E2B's SDK.
- [strict-again](strict-again.md): the checks and promises that had been weakened, the failures that nobody had explained, and the state of each.
- [model](model.md): checking every order of events in a small model of the protocol.
- [planted-bugs](planted-bugs.md): planting bugs to find tests that pass when they should fail.
- [steady-tests](steady-tests.md): finding the causes of tests that failed by chance.
- [memory-review](memory-review.md): trying to make a guest see a wrong byte, and the two other bugs that this found.
- [one-machine-cluster](one-machine-cluster.md): how `torpor up` keeps track of its processes and ports.
- [cgroup2](cgroup2.md): testing on cgroup v2, in an emulated machine.
- [late-guests](late-guests.md): what is late on a starved cluster, and why.
- [starved-scenarios](starved-scenarios.md): scenarios on a starved cluster.
- [test-queue](test-queue.md): one queue for all tests.
- [test-affected](test-affected.md): choosing the tests that a change reaches.
- [shorter-suite](shorter-suite.md): sharing set-ups, caching root file systems, and why the suite is still long.
- [whole-runs](whole-runs.md): the soak that draws failures by chance, and how each whole run has ended.
- [changed-tests](changed-tests.md): a second reading of the tests that changed after 2e0e3233.
- [eased-tests](eased-tests.md): 38 tests that had been eased or that fail by chance, and what was done about each.
- [promises-taken-back](promises-taken-back.md): 46 places where one page limited what another promised, and what became of each.
- [narrower-bugs](narrower-bugs.md): 33 narrower faults, which of them were reproduced, and why each one that stays was not mended.
- [whole-checks](whole-checks.md): the scripts of the known bugs, and the large models, on format 8.
- [cost-of-format-8](cost-of-format-8.md): what a round of fixes cost a small request.
- [cost-of-the-fixes](cost-of-the-fixes.md): what a later round of fixes cost `packed` and a small request, and a comparison of `thrash` that failed.
- [promises-first-check](promises-first-check.md): the first check of the promises.
- [breaking-new-code](breaking-new-code.md): trying to break what was new after 2e0e3233.
- [breaking-the-log](breaking-the-log.md): an attempt to break the log and held sleepers.
- [breaking-backups](breaking-backups.md): trying to break backups, rewinds and exports.
- [breaking-rebase](breaking-rebase.md): trying to break the move to another template, and images' shared layers.
- [breaking-containers](breaking-containers.md): trying to break privileged guests, Docker and mounted buckets.
- [breaking-e2b](breaking-e2b.md): a second tester tries E2B's filter, long ids, interpreter and logs.
- [breaking-previews](breaking-previews.md): a second tester tries previews, retentions, mapped names and idempotency keys.
- [breaking-the-cold-tier](breaking-the-cold-tier.md): an attempt to break the cold tier.
- [breaking-upkeep](breaking-upkeep.md): trying to break retirements, checks and timers.
- [breaking-sleepers](breaking-sleepers.md): trying to break sleepers, quotas and builds.
- [breaking-guest-fixes](breaking-guest-fixes.md): a second reading of the fixes for listeners, watches, builds and the dashboard.
- [breaking-format-9](breaking-format-9.md): trying to break the store, backups and catalog of format 9, and a second reading of their tests.
- [breaking-loading](breaking-loading.md): trying to break loading before the worker and the other rules against thrash, and a second reading of their tests.
- [breaking-split-requests](breaking-split-requests.md): trying to break split requests and `in_part`.
- [breaking-idle](breaking-idle.md): trying to break lulls, kept connections and the collector's rests.
- [breaking-upgrades](breaking-upgrades.md): trying to break rolling upgrades, and protobuf between nodes.
- [breaking-file-sweeps](breaking-file-sweeps.md): trying to break the sweeps of files, and which guests should not have been swept.
- [breaking-the-handoff](breaking-the-handoff.md): trying to break the direct handoff, cheap starts and late stubs.
- [second-readings-of-format-11](second-readings-of-format-11.md): a second reading of the tests that changed with format 11, and trying to break the clients.

## Security

- [distrust](distrust.md): attacking Torpor from a sandbox that has been taken over, from a hostile image, and from the network.
- [hogs](hogs.md): guests that try to use up a node's resources.
- [egress](egress.md): the rules for which hosts a guest may reach.
- [secrets](secrets.md): adding API keys to a guest's requests at the node, and whose keys a token may use.
- [encryption](encryption.md): how packs are encrypted, where the keys come from, and what it costs.
- [data-key](data-key.md): changing the join secret without losing the stored data.
- [tokens](tokens.md): signed tokens, and how soon a revocation holds.
- [front-door](front-door.md): TLS, limits on hostile clients, and a client that retries.
- [security-review](security-review.md): what a tenant, a guest and a stranger could still do.
- [gvisor-filters](gvisor-filters.md): narrower filters in place of a newer gVisor.
- [tenants](tenants.md): tenants, quotas and usage.
- [own-limits](own-limits.md): own limits that refer to the template.
- [security-left-open](security-left-open.md): the limits of security that were left as they are.

## Operating a cluster

- [deploying](deploying.md): following the deployment guide under systemd, on five machines.
- [order-by-refusal](order-by-refusal.md): how requests at different routers keep their order.
- [short-machine](short-machine.md): guests are stopped and parked when the machine is short of RAM.
- [second-signal](second-signal.md): a stop gives up no work until a second signal.
- [order-and-stops-review](order-and-stops-review.md): what a second reader found in order by refusal, and in stops.
- [drain](drain.md): restarting nodes in turn with no loss, and failover when the registry's leader dies too.
- [lone-routers](lone-routers.md): a router with no lease or folder, under which nodes restart, and which replaces itself.
- [breaking-lone-routers](breaking-lone-routers.md): trying to break lone routers and the new clients, and what the rolling tests had lost.
- [rolling-upgrades](rolling-upgrades.md): writing the cluster's format and not the program's, and protobuf between nodes.
- [waiting](waiting.md): giving up the worker in the middle of a request, time slices, and leaving a node between two outbound calls.
- [agents](agents.md): measuring a real coding agent inside each actor, batching a model's words, and saving less often while they come.
- [monitoring](monitoring.md): tracing page faults, what tracing costs, and metrics for the registry and the store.
- [guest-output](guest-output.md): keeping a guest's stdout and stderr through sleeps and crashes.
- [dashboard](dashboard.md): where an actor's timeline is kept, and counting 2,000,000 actors without stopping the registry.
- [command-line](command-line.md): how long commands retry, how they report a rollback, and completing one of 2,000,000 ids.
- [founding](founding.md): founding a cluster is a step of its own.
- [events](events.md): labels, expiry and events.
- [dashboard-trouble](dashboard-trouble.md): the dashboard shows what is wrong.
- [dead-servers](dead-servers.md): a dead store server retires by itself.

## The speed of a wake

- [pager](pager.md): loading a guest's memory by the page, and saving only what changed.
- [heaps](heaps.md): what Node.js really touches, and serving page faults by userfaultfd. [fault-windows/](fault-windows) has the experiment.
- [working-sets](working-sets.md): which pages to prefetch before the request is known.
- [matched-working-sets](matched-working-sets.md): recognizing a request from its first misses, and prefetching the rest.
- [streaming](streaming.md): why loading memory in bulk stayed near 0.8 GB/s.
- [wakes-from-packs](wakes-from-packs.md): where the slowest wakes from the store wait for memory, and the designs that did not shorten that.
- [serial-reads](serial-reads.md): reading an actor's files ahead, and shortening gVisor's restore.
- [shared-files](shared-files.md): one cache of a template's files for each node, and reading folders ahead.
- [remote-wakes](remote-wakes.md): what a wake waits for on a machine with none of its packs, our patch to SeaweedFS, reading around a fault, and two gaps in the memory bound.
- [shared-memory](shared-memory.md): what an idle fork's RAM was, and one sealed file for the pages that forks have in common.
- [sweeps](sweeps.md): loading all of a heavy guest's memory at once, when to do so, and why the disk is now the limit.
- [file-sweeps](file-sweeps.md): reading an actor's files in bulk, once its misses have paid for that.
- [far-sweeps](far-sweeps.md): sweeping through store servers and the disk cache, and why placement was left alone.
- [crowded-fills](crowded-fills.md): fills that undid each other, what kept a far guest from its sweep on real links, and a server's three reads for one fault.
- [aging](aging.md): why a swept actor woke more slowly as it aged, and the three changes that keep it near a young one.
- [heavy-tails](heavy-tails.md): what a wake of 400 MiB waits for once it is swept, and how near it is to the disk's limit.
- [breaking-sweeps](breaking-sweeps.md): trying to break sweeps of memory, and a parking that loaded its guest again.
- [breaking-shared-memory](breaking-shared-memory.md): trying to break the memory that forks share, and three older faults of gVisor.
- [local-blocks](local-blocks.md): what a cold block costs, reading small files ahead, and why the relay stays.
- [watched-files](watched-files.md): restoring a guest that watches 10,000 files.
- [locality](locality.md): waking an actor on a machine that holds its packs, and reading them without a server.
- [one-wake](one-wake.md): a timeline of one wake from the store, and the changes that halved it.
- [small-wakes](small-wakes.md): where the CPU time of one small wake goes.
- [small-actors](small-actors.md): what makes the tail of a small wake, and when such an actor is loaded whole.
- [placement-by-speed](placement-by-speed.md): a slow or busy node leaves wakes to others.
- [going-home](going-home.md): a large actor that has strayed goes back to its packs, and when it waits for a worker there.
- [small-tails](small-tails.md): a node with no free core declines wakes, and a small node lends its own RAM to guests.
- [room-for-wakes](room-for-wakes.md): a small node makes room ahead of its wakes, and loads small actors whole on free RAM.
- [router-cache](router-cache.md): routers remember where actors are held, and keep their connections.
- [held-sleepers](held-sleepers.md): a node keeps its sleepers.
- [kept-connections](kept-connections.md): using one connection to a guest for several requests, without ever sending one twice.
- [small-cycles](small-cycles.md): what the registry, the catalog, the collector and Go's runtime spend around a small cycle.
- [small-requests](small-requests.md): small requests, and the idle cluster.
- [small-saves](small-saves.md): the CPU time of a small save.
- [request-cost](request-cost.md): what a request costs its node.
- [quicker-wakes](quicker-wakes.md): five waits that a wake from packs no longer has.
- [wake-reads](wake-reads.md): a wake reads its record once.

## Sharing RAM and the network

- [parking](parking.md): giving up a sleeping guest's memory while its sandbox stays, and how that memory comes back.
- [cycle-cpu](cycle-cpu.md): where the CPU time of a wake and a sleep goes, and how a lowered guest loads less.
- [ladder](ladder.md): which guest is compressed, parked, closed or brought back, and the `prefetch` call.
- [crowd](crowd.md): the crowd of real workspaces at full size, and what sets its tail.
- [crowd-tail](crowd-tail.md): the floor of the crowd's tail, five changes to what lay above it, and the figures against the old code.
- [workspace](workspace.md): every target for a real workspace, with the old and the new figures, and what the gains cost.
- [ladder-review](ladder-review.md): what a reviewer found in the ladder, in parking and in shared files.
- [eviction](eviction.md): which actor leaves RAM first.
- [memory-bound](memory-bound.md): keeping a node within `--node-memory`.
- [priorities](priorities.md): which transfer goes first on the link to the store.
- [disk-stalls](disk-stalls.md): why large writes reach a disk a piece at a time.
- [admission](admission.md): which wakes may begin when the link to the store is full.
- [storms](storms.md): active actors go before a storm.
- [breaking-grants](breaking-grants.md): trying to break the cap on admission, which shut small nodes, and a second reading of its tests.
- [grants](grants.md): one line, one queue for RAM with capped admission, and why an overloaded node answered nothing.
- [overload](overload.md): loading before the worker, and the other rules that keep `thrash` from queueing.
- [what-makes-the-tails](what-makes-the-tails.md): three times the refusals, and what makes the other tails.

## Reading the code

- [packages-of-registry-and-gate](packages-of-registry-and-gate.md): what left `registry` and `node`, the cycles that kept the rest, and why some old code stays.
- [older-checks](older-checks.md): each rule of the checks in test/verify, beside what else judges it.
- [readability](readability.md): why the packages were regrouped, and how often a newcomer found the file that decides a behaviour.
- [actor-states](actor-states.md): named states for a node's actor.
- [explicit-quorums](explicit-quorums.md): quorums are arguments, and the registry has a type for each subject.
- [gvisor-topics](gvisor-topics.md): gVisor's patches, by topic.

## Measuring, and scale

- [measuring](measuring.md): how the benchmark knows that each answer is right.
- [true-benchmarks](true-benchmarks.md): holds that passed in a stopped guest, first wakes, floors and twins.
- [baseline-of-format-9](baseline-of-format-9.md): every run of the mended benchmarks, before any work on speed.
- [figures-of-format-10](figures-of-format-10.md): heavy wakes and `thrash` after that work, against their targets, and the runs that were spoiled.
- [last-figures-of-format-10](last-figures-of-format-10.md): the same after the new scheduler, one benchmark at a time, and a scattered actor that ages.
- [round-end-figures](round-end-figures.md): heavy wakes and `packed --varied` once sweeps age less, with a slower `full` and the spoiled runs.
- [testing-wakes](testing-wakes.md): trials of batched sweeps, going home, and the bound on RAM with room for small wakes.
- [peer-and-floor](peer-and-floor.md): comparing a wake with unpatched gVisor, and with the least time possible.
- [machines](machines.md): 4, 16 and 50 real machines, and why growth misses its target.
- [fleet](fleet.md): 1,000 nodes and 2,000,000 actors on one machine, with a stand-in for the sandboxes.
- [simulator](simulator.md): the target size on virtual time, and how near the simulator is to a real run.
- [ten-times](ten-times.md): what would break at ten times the target size.
- [fleet-collapse](fleet-collapse.md): why a fleet of 1,000 nodes collapses.
- [full-count](full-count.md): the steps of the run at the full count.
- [where-the-time-goes](where-the-time-goes.md): the limit, the tail and what the machines did, at the full count and at the real size.
- [cells](cells.md): several clusters behind a front that stores nothing.
- [breaking-cells](breaking-cells.md): real cells under faults, and a stream that hung at a frozen router.
- [hundredth](hundredth.md): real sizes and real ratios together, on real machines.
- [hundredth-again](hundredth-again.md): the old build and the new in turn, on one fill of the hundredth.
- [fleet-costs](fleet-costs.md): what 1,000 nodes cost at rest, and after an outage.
- [outages-make-no-work](outages-make-no-work.md): fewer connections and takeovers while the store is down, and a mended fleet.
- [partial-cuts](partial-cuts.md): a node that cannot serve takes no wakes.
- [final-figures](final-figures.md): the figures of format 6.
