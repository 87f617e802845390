# Bugs

Each entry says how a bug showed, what caused it, how it was fixed, which test shows it, and what the fix cost.
An audit of commit ecc1796 found most of them, and gave them their ids. [The known issues](../../docs/known-issues.md) list those that are still open.

- [ADM-1](ADM-1.md): A change of the secret during an interrupted growth left a cluster that nothing could start.
- [ADM-2](ADM-2.md): A put-back was hidden once the revision had caught up.
- [ADM-3](ADM-3.md): A growth hid an earlier put-back.
- [ADM-4](ADM-4.md): A node that an upgrade had missed hid a rollback.
- [CHC-1](CHC-1.md): The scenario `double-activation` read a count before the node had made it.
- [CHC-2](CHC-2.md): A move of the catalog failed if its servers stalled for 300 ms.
- [CHC-3](CHC-3.md): A scenario whose first crash never came was called too weak.
- [CHC-4](CHC-4.md): A test of the catalog failed if its first half took 10 s.
- [CHC-5](CHC-5.md): The answer after a pause named an older checkpoint than the pause had.
- [CHC-6](CHC-6.md): The suite gave its heaviest scenarios half of the cores that they use.
- [CHC-7](CHC-7.md): Two tests failed by chance in a whole run.
- [CHC-8](CHC-8.md): A repeat named a checkpoint that had failed.
- [CHC-9](CHC-9.md): A node that was started just after a kill found its registry's folder locked.
- [CHC-10](CHC-10.md): Spilled pages swamped the disk, and held up the registry on it.
- [CHC-11](CHC-11.md): Two scripts copied the members at different moments, and a rebuild blamed the wrong thing.
- [CHC-12](CHC-12.md): A test's catalog moved if its writer lasted a second.
- [CHC-13](CHC-13.md): A burst of writes left the registry's file large.
- [CHC-14](CHC-14.md): A test cut a node off while its sleeper was still being saved.
- [CHK-1](CHK-1.md): A node on a registry that was put back overwrote the packs of newer checkpoints.
- [CHK-2](CHK-2.md): Nodes that had refused an old registry still collected its notes, and deleted the packs of live heads.
- [CHK-3](CHK-3.md): A node on a registry that had been put back answered from before a durable write, with the same count of rollbacks.
- [CHK-4](CHK-4.md): A crash in the middle of a download was never told.
- [CHK-5](CHK-5.md): A rebuild undid a creation, a deletion and a revocation that had been answered while the store was away.
- [CHK-6](CHK-6.md): A request id ran twice across a rebuild of the registry.
- [CHK-7](CHK-7.md): A pause or a move failed a command's input with "its answer was lost".
- [CHK-8](CHK-8.md): A crash undid up to a minute of work while a model streamed.
- [CI-1](CI-1.md): A test of call sites never ended on a slower host.
- [CI-2](CI-2.md): A wake timer undid a pause that had answered 200.
- [CI-4](CI-4.md): The router rig's fence raced the node.
- [CI-5](CI-5.md): A test took its first connection for the oldest handshake.
- [CI-9](CI-9.md): Six tests assumed a speed or an order.
- [CLI-1](CLI-1.md): A signal that came due during a sleep or a save did not interrupt its call.
- [CLI-2](CLI-2.md): A crash during a download hid a rollback from E2B's SDK.
- [CLI-3](CLI-3.md): A handle hung if its sandbox was resumed while it was being saved.
- [CLI-4](CLI-4.md): A pause or a move failed `sendStdin` with "the call ran, but its answer was lost".
- [CLI-5](CLI-5.md): One move threw away the output of running commands.
- [CLI-6](CLI-6.md): A move broke a download off, or spliced two files into one.
- [CLI-7](CLI-7.md): After a sleep of five minutes, the first refusal ended a handle.
- [CLI-8](CLI-8.md): `torpor actor cp` replaced a device with a plain file.
- [CLI-9](CLI-9.md): `sudo pkill -9 agent` crashed a sandbox, and a stop signal hung it.
- [CLI-10](CLI-10.md): The Go client took refused input for delivered.
- [CLI-11](CLI-11.md): `torpor actor exec` hung if its router froze while the command ran.
- [CLI-12](CLI-12.md): `setTimeout(Infinity)` had a sandbox deleted in five minutes.
- [CLI-13](CLI-13.md): Clients that connected at once rebooted a sandbox twice.
- [CLI-14](CLI-14.md): `streamInput` delivered nothing until it was closed, and then only the first part.
- [CLI-15](CLI-15.md): A failed upload destroyed the saved file, and two that overlapped left a mixture.
- [CLI-16](CLI-16.md): A command succeeded without the output that a filter wrote late.
- [CLI-17](CLI-17.md): `idempotencyKey` was accepted and ignored.
- [CLI-18](CLI-18.md): A symlink had the wrong type, `..` after one named the wrong file, and `PATH` was ignored.
- [CLI-19](CLI-19.md): The command line exited with 0 after a wrong result, and hung on half a line.
- [CLI-101](CLI-101.md): A call of the guest agent that may have run ended with 401, 403 or 404.
- [CLI-102](CLI-102.md): `exec` gave the status 127 for a command that had run.
- [CLI-103](CLI-103.md): `actor export` did not warn of a rollback.
- [CLT-1](CLT-1.md): A cancelled MCP call used up the notice of a crash.
- [CLT-2](CLT-2.md): On Node 20, an answer that was broken off looked whole.
- [CLT-3](CLT-3.md): A download mixed two versions of a file that was changed through a mapping.
- [CLT-4](CLT-4.md): A call raised `state_lost` though it had had its effect.
- [CLT-5](CLT-5.md): MCP and `exec` reported a command that had run as "connection refused".
- [CLT-6](CLT-6.md): A session that had made no call deleted the next actor of its id.
- [CLT-7](CLT-7.md): Python's `wait()` dropped its output when it was cancelled.
- [CLT-8](CLT-8.md): A command that was cancelled before its first answer ran on.
- [CLT-9](CLT-9.md): Python's client waited for ever on a connection that had died.
- [CLT-10](CLT-10.md): Behind nginx with its defaults, commands with input or much output hung.
- [CLT-11](CLT-11.md): A repeated deletion deleted the next actor or snapshot of that name too.
- [CLT-12](CLT-12.md): An MCP tool ignored `--wait` if its only router was frozen.
- [CNX-1](CNX-1.md): An E2B build that failed had replaced the template.
- [CNX-2](CNX-2.md): Each E2B tag ran the start command again.
- [CNX-3](CNX-3.md): A deletion of an E2B template that got 409 had deleted its other tags.
- [CNX-4](CNX-4.md): A run that timed out in an `await` blocked its context.
- [CNX-5](CNX-5.md): A run lost its error and its output to half of a surrogate pair.
- [CNX-6](CNX-6.md): A DataFrame's `data` had other values than the frame.
- [CNX-7](CNX-7.md): In an E2B build, a copy with a wildcard makes a folder.
- [CNX-8](CNX-8.md): A move to `archive/` made a file, which the next such move destroyed.
- [CNX-9](CNX-9.md): A watch of one file ended at the first upload.
- [CNX-10](CNX-10.md): A run that stopped at a misused magic had no error.
- [CNX-11](CNX-11.md): The removal of a name that is not UTF-8 succeeded, and removed nothing.
- [CNX-12](CNX-12.md): ssh dropped a command's late output.
- [CNX-13](CNX-13.md): A chart's data had wrong labels and times.
- [CNX-14](CNX-14.md): An E2B build that was reported as failed went on, and replaced a newer one.
- [CNX-15](CNX-15.md): A chart's data dated a month's end on its first day, and had noisy labels.
- [CON-1](CON-1.md): The Go client of the guest agent hid rollbacks.
- [CON-2](CON-2.md): A forwarded connection dropped the client's bytes once the server had closed its half.
- [CON-3](CON-3.md): The interpreter dropped what subprocesses printed.
- [CON-4](CON-4.md): The clients took a load balancer's 502 for the actor's answer.
- [CON-5](CON-5.md): `cp` gave a cut-off file if a rename replaced it meanwhile.
- [CON-6](CON-6.md): `cp` gave a new file the contents of a deleted one.
- [CON-8](CON-8.md): The timeout of the first run after a reboot killed the whole interpreter.
- [CON-9](CON-9.md): A command's input went to the next actor of the same id.
- [CON-10](CON-10.md): `cp` did not keep modes, and said nothing.
- [CON-11](CON-11.md): A `cp` that was repeated after Ctrl-C left folders with the mode 700, and a piece of a file.
- [CON-12](CON-12.md): After a few pauses, `exec` failed if its command left a large input unread for five minutes.
- [CON-13](CON-13.md): After a pause, no call began the hold of `--keep-awake` again.
- [CON-14](CON-14.md): `nohup ssh` was ended when its terminal closed.
- [CON-15](CON-15.md): Less than the last 2 MiB of a detached command's output was kept.
- [COR-1](COR-1.md): A snapshot or an export kept a timer that its guest had served.
- [COR-2](COR-2.md): Requests that waited behind a move ran out of order. In a drain they still can (open).
- [COR-3](COR-3.md): A pipelined request runs after a later one of another router.
- [COR-4](COR-4.md): A `GET` that met a pause showed an old epoch, and did not say `stale`.
- [COR-5](COR-5.md): A rewind brought back a timer that its guest had served or cancelled.
- [D2](D2.md): A save did not fit, because the room was on the wrong server.
- [D14](D14.md): Only one of an E2B sandbox's clients was told of a rollback.
- [D15](D15.md): A timeout with `keepMemory: false` ended a sandbox's processes early, after a wrong clock or an outage.
- [DAS-1](DAS-1.md): The dashboard forgot a dead node once the first surviving node restarted.
- [DAS-2](DAS-2.md): `torpor status` and `torpor ready` did not name a node that had been killed.
- [DAS-3](DAS-3.md): "Latest wakes" showed an older wake as the latest.
- [DAS-4](DAS-4.md): With every store server dead, the errors blamed the registry, and `status` printed no actors.
- [DAS-5](DAS-5.md): Lesser faults of the dashboard.
- [DAS-6](DAS-6.md): The dashboard said five untrue things, hid ids, and showed an outage as a small fault.
- [DR-2](DR-2.md): A commit held up its actor's requests, and its worker, until the registry answered.
- [DR-3](DR-3.md): A delivered request of 3 s takes 50 s, while new wakes go ahead of it.
- [DR-5](DR-5.md): A retirement's proof skipped the cold packs that a restore had put on store servers.
- [DR-6](DR-6.md): A prune deleted what a new backup or a running restore needed.
- [DR-8](DR-8.md): A new `backup create` went ahead on a cluster of an earlier format.
- [DR-9](DR-9.md): A timer of an undone request fires in the rewound guest, if the rewind's router dies.
- [DR-10](DR-10.md): A guest could begin a request seconds after its wait was over.
- [DR-12](DR-12.md): A takeover waited for one slow look, or for one copy of the log that hung.
- [DR-13](DR-13.md): A log that stalled stopped every goroutine that logged.
- [DR-16](DR-16.md): A retired build was deleted under an import.
- [DR-17](DR-17.md): A fork of a partly cold actor held a worker while it waited for the bucket.
- [DSG-7](DSG-7.md): A rebased E2B sandbox still reached its old template's hosts.
- [DSG-8](DSG-8.md): Retention deleted a sandbox that was in use.
- [DSG-13](DSG-13.md): A tenant's rewind brought back memory and a host that an admin had withdrawn.
- [DSG-2](DSG-2.md): A rebase's trial acknowledged a job that was then in no file.
- [DSG-3](DSG-3.md): A rebase that waited for a missing cold pack locked its actor.
- [DSG-4](DSG-4.md): A node that was cut off from the store took a reboot, and kept the actor.
- [DSG-6](DSG-6.md): A refused rewind had undone answered requests.
- [DSG-10](DSG-10.md): A rebase with a known key and other paths was told that it was done.
- [DSG-11](DSG-11.md): A refused rebase let two serial requests run at once.
- [DSG-1](DSG-1.md): A request that never ran got `already_ran` after a rebase, or after a pause and a reboot.
- [DSG-5](DSG-5.md): A fork or a rewind of a locked actor repeated its outbound call at every request.
- [DSH-1](DSH-1.md): A rewind is told as a reboot and a crash (open).
- [DSH-2](DSH-2.md): A fork is told as a new actor of its template (open).
- [DSH-3](DSH-3.md): A rebase is told as a plain reboot (open).
- [DSH-4](DSH-4.md): One rollback was listed and counted twice.
- [DSH-5](DSH-5.md): A token that may only read never sees an outage of the registry (open).
- [DSH-6](DSH-6.md): The rewind of a sleeper adds a wake that did not happen (open).
- [EAS-1](EAS-1.md): A full node shuts wakes out (open).
- [EAS-2](EAS-2.md): An idle TLS connection holds up a move (open).
- [EAS-3](EAS-3.md): Spilled pages still swamp the disk (open).
- [EAS-5](EAS-5.md): A sleeper with no acknowledged work unsaved waits out a cut (open).
- [EAS-8](EAS-8.md): Limits that were written down after a failing run (open).
- [FIN-2](FIN-2.md): After a stall, a fenced incarnation held and refused a router's requests.
- [FIN-3](FIN-3.md): A rotten leftover of a deleted pack keeps raising `TorporPackLost`.
- [FRO-1](FRO-1.md): A front that had stalled delivered requests whose clients had gone.
- [FRO-2](FRO-2.md): A front that had stalled delivered a request long after its wait.
- [FRO-3](FRO-3.md): Forks, reboots, rewinds and crashes just after a webhook was set gave no event.
- [FRO-4](FRO-4.md): Calls through a front hung if their router had become unreachable.
- [FRO-5](FRO-5.md): A front with TLS ended a broken answer cleanly for a client of HTTP/1.0.
- [FRO-6](FRO-6.md): Behind nginx, a `runCode` that was cut succeeded with a part of its output.
- [FRO-7](FRO-7.md): Python's client ignored a cancellation while it connected.
- [FRO-8](FRO-8.md): The clients hung on a router that had become unreachable.
- [FRO-9](FRO-9.md): Through a front, the answer of a slow but steady reader was broken off.
- [FST-1](FST-1.md): A restore made a cluster of a backup that a prune was deleting.
- [FST-2](FST-2.md): A prune lowered the counters of the next restore.
- [FST-3](FST-3.md): A node that took its lease during `build retire` booted guests on that build.
- [G4](G4.md): A checkpoint cut calls short, even in a guest that never slept.
- [GAT-1](GAT-1.md): A snapshot's `envs` passed into a template that was built from it.
- [GAT-2](GAT-2.md): One build could swap another's cached step.
- [GAT-3](GAT-3.md): Each tenant's imports could take 512 MiB more of a node's RAM.
- [GAT-4](GAT-4.md): An E2B client that was cut off held up its sandbox's other clients after a crash.
- [GAT-5](GAT-5.md): Over 16 keys that take turns on a sandbox are told of its rollback at each connect.
- [HIS-1](HIS-1.md): After a rewind, a request that the guest had finished was to be run again.
- [HIS-2](HIS-2.md): A crash lost timers that a concurrent guest had set during a cut.
- [HIS-3](HIS-3.md): A request that its guest never read got `already_ran`.
- [HIS-4](HIS-4.md): After a reboot and a rewind, `lost` lacked requests that were open at the snapshot.
- [HIS-5](HIS-5.md): One rotten bit in an index kept raising `TorporPackLost`.
- [HIS-6](HIS-6.md): On the oldest sandbox build, concurrent requests reached the guest out of order.
- [INP-1](INP-1.md): `--rootfs` refused compressed tars that `tar` reads.
- [INP-2](INP-2.md): `AWS_ENDPOINT_URL_S3` was ignored.
- [INP-3](INP-3.md): E2B's `files.write` over an existing file did not give it to the user who wrote.
- [INP-4](INP-4.md): `tcflow`, `lslocks` and `sysctl fs.inotify.max_user_watches` failed in a guest.
- [INT-1](INT-1.md): A change to a mapped file in an overlay crashed the sandbox, at every wake if a pause came between.
- [INT-2](INT-2.md): A command on a terminal lost output when it wrote faster than its reader read.
- [INT-3](INT-3.md): An fsync on a FUSE mount did not make its answer durable.
- [INT-5](INT-5.md): A small disk that had been grown once and then filled could never grow again.
- [INT-6](INT-6.md): A file's setuid and setgid bits vanished over a sleep, if an open had truncated it.
- [KB-1](KB-1.md): A guest that was saved on its way to an exit lost its memory.
- [KB-3](KB-3.md): An orderly stop rolls back an actor whose saves are refused.
- [KB-4](KB-4.md): One rotten bit in a node's spilled pages rolled an actor back.
- [KB-5](KB-5.md): An old registry passes its check if the catalog's holders are old or silent.
- [KB-7](KB-7.md): A rebuild believes an old join file (in the failure model).
- [KB-8](KB-8.md): `cluster init` founds a second cluster while the first one's servers are down (in the failure model).
- [KB-9](KB-9.md): `torpor ready` passed a store server whose machine was put back with its RAM.
- [KB-10](KB-10.md): A registry passed its check against the store of its own copy.
- [KB-12](KB-12.md): Two forged copies of a pack made repair overwrite a true one.
- [KB-13](KB-13.md): Repair could erase the old wrappings of the key on the word of one new copy.
- [KB-14](KB-14.md): A guest that exited soon after each wake undid its answers, until its third exit.
- [KB-15](KB-15.md): A timer that the guest had cancelled was called after a crash.
- [KB-16](KB-16.md): Forks of a Node.js script that had an option `--permission` of its own gave the same UUIDs.
- [KB-17](KB-17.md): A download ended well with a mixture of two versions.
- [KB-18](KB-18.md): A program could read a part of an upload to a file that had a hard link.
- [KB-19](KB-19.md): Two fast clocks pause an E2B sandbox early.
- [KB-20](KB-20.md): A reboot that its client had given up took the memory seconds later.
- [KB-21](KB-21.md): A client that sends no revision can reach the next actor of an id.
- [KB-23](KB-23.md): `torpor store check` counted copies with no valid tag as good.
- [KB-26](KB-26.md): A large cluster is slow to serve again after its store has frozen.
- [KB-27](KB-27.md): Commands and turns stand still while actors take turns in RAM (open for actors in calls).
- [KB-28](KB-28.md): A caller whose save has failed keeps its parked callee out of RAM.
- [KB-29](KB-29.md): A hung save of a grown actor stops its node's other waiting actors.
- [KB-31](KB-31.md): A stop waits without limit for a store, a registry or a guest.
- [KB-33](KB-33.md): A pack that vanishes just after its commit stops every node (open).
- [KB-34](KB-34.md): A pack that is beyond repair holds up the retirement of its servers (open).
- [KB-38](KB-38.md): A prompt with no line end is held back on a host with egress headers (open).
- [KB-42](KB-42.md): Customers with tokens for prefixes share pages.
- [KB-51](KB-51.md): The actors of a node that was lost with copies of its log waited over 20 s.
- [KB-52](KB-52.md): No request to a held actor was answered quickly while the leader was frozen.
- [KB-53](KB-53.md): A silent node's actors were taken over after 3.6 to 3.9 s.
- [KB-54](KB-54.md): A trickle of deletions kept the volumes' holes.
- [KB-57](KB-57.md): Timers that wait for workers delay those that need none (open).
- [KB-58](KB-58.md): Growing actors take freed room before a save that has waited (open for buckets).
- [KB-61](KB-61.md): A slow guest that closes its port is doubted for longer than a pause waits (open).
- [KB-62](KB-62.md): A large answer was broken off if the guest closed with the request's body unread.
- [KB-63](KB-63.md): A command's output is given up if its client is cut off for 7 minutes (open).
- [KB-65](KB-65.md): The last node could be drained beside a drained one of another protocol.
- [KB-66](KB-66.md): A command for a copy's folder acted on the original, if one member listened in the copy.
- [KD-4](KD-4.md): A prune deleted the last sound backup.
- [KD-5](KD-5.md): A clone of a cluster's disk deleted the original's cold packs.
- [KD-7](KD-7.md): A cluster deletes the cold packs of a copy that has never run, after a week.
- [KD-8](KD-8.md): A crash can undo a sync that a call or a stream has confirmed during a serial request.
- [KD-7](KD-7.md): A cluster deletes the cold packs of a copy that has never run (open).
- [KD-8](KD-8.md): A crash could undo a sync that a call or a stream had confirmed during a serial request.
- [KD-9](KD-9.md): An actor on an older sandbox build was saved with an answer unread, once its connection had been reset.
- [KD-15](KD-15.md): A move cut a guest's slow outbound call, and the guest made it again.
- [KD-16](KD-16.md): A watcher with a throttle missed an edit if its actor had slept since the last.
- [KD-17](KD-17.md): A running E2B sandbox reported a rollback after a crash that had lost nothing.
- [KD-18](KD-18.md): A repeat's error advised a new id for a request that the guest had finished.
- [KD-19](KD-19.md): While its node was silent, a GET showed a sleeper as running, and an old epoch.
- [KD-22](KD-22.md): A build's step could write into a read-only mount, and what it wrote was dropped.
- [KD-30](KD-30.md): A guest whose cold pack is gone waits for ever (open).
- [KD-31](KD-31.md): The catalog stops if three of its five servers fail at once (open).
- [KD-32](KD-32.md): A store server with a dead disk is not abandoned (open).
- [KD-33](KD-33.md): A rebuild refused at once if the catalog had moved to servers that its list lacked.
- [KD-36](KD-36.md): A full store was thought to refuse a new sandbox build.
- [KD-38](KD-38.md): A `PATCH` that narrowed `allow_egress` opened an E2B sandbox's network.
- [KD-39](KD-39.md): After a cluster's folder was put back, a guest's OpenSSL drew the same keys again.
- [KD-42](KD-42.md): A revoked API key's long id still opens a sandbox's ports.
- [KD-49](KD-49.md): A crash undid an idle guest's store to a mapped file, or a hole that it had punched, and counted no rollback.
- [KD-52](KD-52.md): A stall that is shorter than the lease can cost a rollback.
- [KD-53](KD-53.md): A turn that looks for its job once a second is put to sleep in its middle.
- [KD-54](KD-54.md): Of two backups that began together, one failed.
- [KD-55](KD-55.md): A rewound guest waited for a timer that never came.
- [KD-56](KD-56.md): An emptied store server was still filling after 60 s.
- [KD-57](KD-57.md): While actors took turns in RAM, active ones had no protection from a storm.
- [KD-59](KD-59.md): After a move, an actor whose detached command had ended stayed awake.
- [KD-60](KD-60.md): A rewind's pin could leak.
- [KE-8](KE-8.md): A commit that was synced, and then confirmed in a stream, a WebSocket or an outbound call, was lost in a crash.
- [KE-13](KE-13.md): The cluster pruned the last record of work that a rebuild had missed.
- [KE-28](KE-28.md): An E2B program that connected again was not told that its write was lost.
- [KE-31](KE-31.md): Work after the start of a response was undone with no entry in `lost`.
- [KE-34](KE-34.md): Under load, prefetches may move no large guest.
- [KE-36](KE-36.md): A keeper on a full disk refuses logs that it used to take.
- [KE-40](KE-40.md): A router read the registry for calls to held actors.
- [KE-46](KE-46.md): A large guest may never wake from the compressed rung.
- [KE-51](KE-51.md): One held load could stop all of a guest's threads.
- [KE-69](KE-69.md): The rule `old-registry-serves-no-old-state` took a rewind for lost work.
- [KE-71](KE-71.md): A test that was marked as a whole hid any new fault in it.
- [KJ-23](KJ-23.md): A token for the prefix `bob-` got the memory of actor `bob` once that was rebased.
- [KJ-2](KJ-2.md): A sound guest was locked out after one crash during a split request.
- [KJ-1](KJ-1.md): A save was confirmed though its bucket had dropped a pack.
- [KJ-32](KJ-32.md): A node that stalled while members restarted ended itself.
- [KJ-7](KJ-7.md): Through E2B's API or a preview, a write overwrote one that came later.
- [KJ-8](KJ-8.md): On a kept connection, one client's body became a request, and the next client got its answer.
- [KNO-1](KNO-1.md): Guests that write files can deadlock a node that has a limit on memory.
- [KNO-2](KNO-2.md): One guest with a sparse heap got its node killed.
- [KNO-3](KNO-3.md): Small guests that filled their outbound connections got the node killed.
- [KNO-4](KNO-4.md): Other actors' growth crashed an innocent actor.
- [KNO-5](KNO-5.md): Answers that an admin's clients did not read got the node killed.
- [KNO-6](KNO-6.md): A tenant that only registered actors got a lone node killed.
- [KNO-7](KNO-7.md): One tiny waiting actor locked out a large actor.
- [KNO-8](KNO-8.md): A move that was refused put the actor to sleep in the middle of its hold.
- [KNO-9](KNO-9.md): An orderly stop lost a timer that a guest was about to set.
- [KNO-10](KNO-10.md): A guest that touched 70,000 scattered pages of one shared mapping crashed.
- [KNO-11](KNO-11.md): The dashboard's test failed by chance.
- [KNO-12](KNO-12.md): The scenario `ladder` failed by chance.
- [LEA-1](LEA-1.md): The repeat of a fork made a deleted fork again.
- [LEA-2](LEA-2.md): A refused export emptied the earlier export that a symlink named.
- [LEA-3](LEA-3.md): The repeat of a fork got 404 once its source had been deleted.
- [LEA-4](LEA-4.md): A restore whose secret came through a pipe left an empty secret.
- [LEA-5](LEA-5.md): An empty prefix listed every actor.
- [LEA-6](LEA-6.md): `torpor actor import` did not go round a router that was down.
- [LEA-7](LEA-7.md): `torpor up` ran on after its only node had died, and the advised command was refused.
- [LEA-8](LEA-8.md): A closed engine went on writing to its disk cache.
- [LIB-1](LIB-1.md): Closing a watch after a crash hid the rollback from a retrying client.
- [LIB-2](LIB-2.md): A call for an earlier actor of an id hid the present one's rollback.
- [LIB-3](LIB-3.md): `Move` failed if a cut link broke its answer off.
- [LIB-4](LIB-4.md): `forward` turned a reset into a clean end, if the other end was sending.
- [LIB-5](LIB-5.md): A guest that was uploading read a clean end when its outside server reset the connection.
- [LIB-6](LIB-6.md): A guest that was sending on a WebSocket read a clean end when its client reset.
- [LIB-7](LIB-7.md): `connect` resumed a full tenant's sandbox, which then stood still.
- [LIB-8](LIB-8.md): A retrying client gave up if its link was cut in a TLS handshake.
- [LIB-9](LIB-9.md): `sim compare` refused a report that had a byte order mark.
- [LIB-10](LIB-10.md): `exec --durable` failed at its end if its tenant had become full.
- [LIB-11](LIB-11.md): A `.dockerignore` with CR as its line ends left nothing out.
- [LIF-1](LIF-1.md): After a crash, E2B's pause without memory succeeded and saved nothing.
- [LIF-2](LIF-2.md): A copy of a file deleted a folder that lay behind a symlink.
- [LIF-3](LIF-3.md): Two snapshots of one name both succeeded, and the later caller got the earlier one.
- [LIF-4](LIF-4.md): A snapshot of a rescued actor lost the template's command.
- [LIF-5](LIF-5.md): An image's user lost its other groups.
- [LIF-6](LIF-6.md): An attribute from a GNU tar was imported under another name.
- [LOG-1](LOG-1.md): An earlier concurrent response replaces or cancels the timer of a later one.
- [LOG-2](LOG-2.md): A reboot of a concurrent actor ends the timers whose calls it cuts.
- [LOG-3](LOG-3.md): Hundreds of concurrent responses that name a timer stop their actor for minutes.
- [LOG-4](LOG-4.md): A busy actor starved its own deletion.
- [LOG-5](LOG-5.md): A slow call of one timer held up the actor's other timers.
- [LOG-6](LOG-6.md): The cancellation of a timer ignored `Torpor-Uid`.
- [LOG-8](LOG-8.md): The answer after a fork named an older checkpoint than the fork had.
- [MEM-4](MEM-4.md): A lone node died soon after it ran out of descriptors.
- [MEM-1](MEM-1.md): A read from a Unix stream socket into a mapped file put zeros in the file.
- [MEM-2](MEM-2.md): After a wake the pager filled pages that the guest never touched, and a process that fitted was killed.
- [MNT-1](MNT-1.md): One rotten inode stopped a restore, and stranded a growth.
- [MNT-2](MNT-2.md): `ready` passed while the bucket refused every call.
- [MNT-3](MNT-3.md): A backup rolled back the actors of nodes that had only stalled.
- [MOD-1](MOD-1.md): A deposed writer could lead its cluster's late segment into the era of a copy.
- [NEW-1](NEW-1.md): A member that was removed while it ran could panic.
- [NEW-10](NEW-10.md): A job that read a pipe delayed its command by 30 s.
- [NEW-11](NEW-11.md): A download went on in a file that had been rewritten.
- [NEW-12](NEW-12.md): A header such as `X-Environment: production` broke off every answer that had that word.
- [NEW-13](NEW-13.md): A guest could redirect its caller's API key to any host.
- [NEW-14](NEW-14.md): A quote of a secret that stalls for a second gives the guest its first part.
- [NEW-15](NEW-15.md): A stranger's large heads had a bystander's signed URLs cut off.
- [NEW-20](NEW-20.md): A guest whose server died between two requests was saved just before it exited.
- [NEW-21](NEW-21.md): Actors under holds can fill a node with their sandboxes, and keep wakes out until the holds end.
- [NEW-40](NEW-40.md): An idle registry passed the check after a copy of it had worked, and its actors could not be woken.
- [NEW-41](NEW-41.md): A store that was put back under a running writer went unnoticed.
- [NEW-42](NEW-42.md): On a bucket, a copy of a lone node started while the original was frozen, and both then confirmed changes.
- [NEW-43](NEW-43.md): A stalled change of the secret that was killed after a change back lost the data key.
- [NEW-50](NEW-50.md): An old registry passed a node's check while both holders of an interim segment were down.
- [NEW-51](NEW-51.md): A node that was cut off could accept an old registry while both holders of an interim segment were down.
- [NEW-60](NEW-60.md): One failed open of its index made a vacuum empty a whole volume.
- [NEW-61](NEW-61.md): A busy store that its actors nearly fill keeps saying that it is full.
- [NEW-70](NEW-70.md): A move cuts the end of a call that carries a secret, and the guest makes the call again.
- [NEW-71](NEW-71.md): A move makes a guest repeat a call, if the guest gets no processor for 2 s after the answer.
- [NEW-72](NEW-72.md): A download fails if pauses and moves keep its first byte from the client for too long.
- [NEW-80](NEW-80.md): Large metadata made the signed URLs of other sandboxes fail.
- [NEW-81](NEW-81.md): A lone node went on refusing creations after its actors were deleted.
- [NEW-90](NEW-90.md): A router whose clock is more than a day slow accepts a revoked token that has expired.
- [NEW-91](NEW-91.md): With two machines, or five store servers, an old registry could pass a node's check.
- [NEW-92](NEW-92.md): A new actor of a snapshot or a warm template took a limit below what its /dev/shm held.
- [NEW-100](NEW-100.md): Actors that took turns in RAM took their node past its bound.
- [NEW-101](NEW-101.md): A node could stay over its bound for as long as its actors were busy.
- [NEW-110](NEW-110.md): Two stuck disks blocked a listing of the catalog.
- [NEW-111](NEW-111.md): A lone node that had crashed did not start while its bucket refused puts.
- [NEW-112](NEW-112.md): A node that had been silent answered a request whose delivery the registry had lost.
- [NEW-113](NEW-113.md): Seven items of the audit's inventory had been ended by other fixes.
- [NEW-114](NEW-114.md): No client could connect to a registry whose writes took over 2 s.
- [NEW-115](NEW-115.md): A node could join a cluster whose checkpoints it cannot read.
- [NEW-116](NEW-116.md): The death of a proxy between two nodes ended a live node's lease.
- [NEW-117](NEW-117.md): After a long outage, a dead writer of the catalog was replaced only after 30 s.
- [NEW-118](NEW-118.md): A late segment of a history that the registry has lost spoils the catalog.
- [NEW-119](NEW-119.md): An old registry passes while two holders of the catalog are down and the third has an old disk.
- [NEW-120](NEW-120.md): After a failed sync, a server counted a copy that was not on its disk.
- [NEW-121](NEW-121.md): A pack whose copies had each rotted somewhere got no good copy.
- [NEW-122](NEW-122.md): Repair could replace a pack's true copies with a forged one.
- [NEW-123](NEW-123.md): Repair counted a forged copy as one of the three.
- [NEW-124](NEW-124.md): A server did not vacuum in root's reserve, and a bucket was never known to be full.
- [NEW-125](NEW-125.md): The packs of a save that was under way at a rebuild stay for good.
- [NEW-126](NEW-126.md): The room that deletions free is not kept for the save that has waited.
- [NEW-130](NEW-130.md): An orderly stop on a full or absent store lost acknowledged work.
- [NEW-131](NEW-131.md): SIGTERM cut an outbound call after 30 s.
- [NEW-132](NEW-132.md): A stop loses the timer of a very slow request.
- [NEW-133](NEW-133.md): An actor whose saves kept failing was crashed, and lost acknowledged work.
- [NEW-134](NEW-134.md): A deleted actor's memory stayed in another node's RAM.
- [NEW-140](NEW-140.md): A drain lost the hold if the old node died between its two steps.
- [NEW-141](NEW-141.md): A drain's resume overrode a pause that came between the drain's two steps.
- [NEW-142](NEW-142.md): A request with `Expect: 100-continue` had no place in the order.
- [NEW-143](NEW-143.md): A pipelined request was overtaken by a later one on another connection.
- [NEW-144](NEW-144.md): Guests that were slow to answer their timers made everybody's timers late.
- [NEW-145](NEW-145.md): Refusals came late when thousands of requests waited at one node.
- [NEW-150](NEW-150.md): A wait to open a FIFO did not last through a save, and a ctime moved by itself.
- [NEW-151](NEW-151.md): After a wake, a watched file gave EBADF if the host had no descriptor to spare.
- [NEW-152](NEW-152.md): A node that could not hide its processor's features joined any cluster.
- [NEW-153](NEW-153.md): A save changed the results of reads, writes and closes on a FUSE server in the guest.
- [NEW-154](NEW-154.md): waitpid failed with EINTR for the signal of its own child.
- [NEW-155](NEW-155.md): Hard links in /dev/shm, semaphores and messages crashed the guest.
- [NEW-156](NEW-156.md): The OOM killer blamed a bystander for the buffers of pipes and sockets.
- [NEW-157](NEW-157.md): A leak outran a sentry that got no processor, and crashed the whole guest.
- [NEW-158](NEW-158.md): A killed sandbox that waited for a template's folder stayed in RAM while the store was away.
- [NEW-159](NEW-159.md): A sleep broke connections that iptables had redirected.
- [NEW-160](NEW-160.md): A stream with no reader lost its output after 60 s.
- [NEW-161](NEW-161.md): A router that died in an E2B `fork` left actors with no timeout.
- [NEW-162](NEW-162.md): Three failures of E2B's API whose causes were not proved.
- [NEW-170](NEW-170.md): Before Linux 6.10, a sentry that was taken over could make a thread of the node wait for good.
- [NEW-171](NEW-171.md): One token's flood of lists had another's lists refused on a full router.
- [NEW-172](NEW-172.md): Each E2B stream could hold 48 KiB that was not counted.
- [NEW-173](NEW-173.md): A guest was refused lookups while others had used up the budget for connections.
- [NEW-180](NEW-180.md): A test's S3 gateway could choose a port that was taken.
- [NEW-181](NEW-181.md): A field of the guest agent's own protocol reached E2B's clients.
- [NEW-182](NEW-182.md): On a swamped machine, a guest whose server has died outlasts its doubt, and is saved as it dies.
- [NEW-190](NEW-190.md): A move took a guest that had been preempted for one that had read its answer.
- [NEW-191](NEW-191.md): Spaces that keep an answer alive did not reach the guest.
- [NEW-192](NEW-192.md): Any token that could create an actor could spend a template's secrets.
- [NEW-193](NEW-193.md): A guest can tell by timing which of a template's files another tenant has read.
- [NEW-195](NEW-195.md): A stop that waiting could not help never ended.
- [NEW-200](NEW-200.md): A test planted objects in an order that let the node prune one.
- [NEW-205](NEW-205.md): A drain or a stop could deadlock two actors that took turns in RAM.
- [NEW-206](NEW-206.md): One actor that could not come back into RAM held up all others.
- [NEW-207](NEW-207.md): A disk that failed to take an image kept a lowered actor out of RAM for good.
- [NEW-208](NEW-208.md): A dying guest could be believed, and saved, because it had waited for RAM.
- [NEW-210](NEW-210.md): Repair overwrote an object's three copies with a spare that differed.
- [NEW-215](NEW-215.md): After a stop of the whole cluster, an actor with a hold woke with no request.
- [NEW-216](NEW-216.md): A client could turn a short delay of its own request into a second for everybody.
- [NEW-217](NEW-217.md): A guest that went to sleep right after its first request was never measured.
- [NEW-220](NEW-220.md): A tmpfs that was refused stayed in the sentry for good.
- [NEW-221](NEW-221.md): After a save, an open on a FUSE server found its own new file.
- [NEW-222](NEW-222.md): A save made an execve or a very long read send its FUSE requests again.
- [NEW-223](NEW-223.md): A save made an execve on a FUSE server fail with EINTR.
- [NEW-230](NEW-230.md): A router that is late can take a request for younger than it is.
- [NEW-235](NEW-235.md): A timer's job was still cut if its answer began after 15 s.
- [NEW-236](NEW-236.md): A guest could pile up open calls of its timers without limit.
- [NEW-240](NEW-240.md): A change of the secret could not be finished once a store server had lost its folder.
- [NEW-245](NEW-245.md): A segment that a reader ignored hid confirmed ones, so a rebuild found the catalog broken.
- [NEW-246](NEW-246.md): An answer just after a fork can name an older checkpoint than the fork did.
- [NEW-250](NEW-250.md): A guest's error of 1 MiB became 6 MiB that the router did not count.
- [NEW-260](NEW-260.md): Dozens of threads that leak at once can outrun a sentry that gets no processor.
- [NEW-261](NEW-261.md): A wake made an edge-triggered epoll report its ready descriptors again.
- [NEW-262](NEW-262.md): A sandbox outlived its node if its guest opened a file just then.
- [NEW-265](NEW-265.md): A save cut a long read on a FUSE server short, or left a gap in it.
- [NEW-280](NEW-280.md): Retiring a build rebooted actors that had already left it.
- [NEW-281](NEW-281.md): A quiet command was lost at its 163rd pause or move.
- [NEW-282](NEW-282.md): A loud command woke its sandbox after a pause through another router.
- [NEW-283](NEW-283.md): A download returned half of an old file and half of a new one.
- [NEW-284](NEW-284.md): A recursive watch missed a file that was replaced by a rename.
- [NEW-285](NEW-285.md): With an egress header, an answer that was broken off looked whole to an HTTP/1.0 guest.
- [NEW-286](NEW-286.md): A deletion that the Go client had given up arrived late, and deleted the next actor of that id.
- [NEW-287](NEW-287.md): A call that the Go client has given up can arrive late, and undo a later one.
- [NEW-288](NEW-288.md): A timer's call was hung up on after 16 s, and its job was frozen half way.
- [NEW-289](NEW-289.md): A retirement that had been cancelled still removed its server.
- [NEW-290](NEW-290.md): A stream whose reader was behind woke its sandbox after the pause.
- [NEW-291](NEW-291.md): A download that began during an upload could succeed with the first part of the file.
- [NEW-295](NEW-295.md): A waiting save lost its claim as soon as it began to write.
- [NEW-300](NEW-300.md): A node on a copy of its cluster's `--store` confirms writes that the real store never gets.
- [NEW-301](NEW-301.md): A node founds a second cluster on a registry that was emptied for a rebuild.
- [NEW-302](NEW-302.md): A copy of an idle cluster starts beside the original, on the same `--store`.
- [NEW-310](NEW-310.md): A guest that closes its side of an upgraded connection loses the client's later bytes.
- [NEW-311](NEW-311.md): A guest that answers before it reads gets only the start of a large body.
- [NEW-312](NEW-312.md): The command line said nothing of a rollback that undid the end of a long command.
- [NEW-313](NEW-313.md): A short outage of the store made a response's timers be refused.
- [NEW-314](NEW-314.md): A guest that often broke answers off was saved late.
- [NEW-315](NEW-315.md): `torpor ready` passed while a replaced store disk was still empty.
- [NEW-316](NEW-316.md): One old store disk undid a change of the secret.
- [NEW-317](NEW-317.md): After a rebuild, an actor that was deleted while a store server restarted was never freed.
- [NEW-318](NEW-318.md): After a failed save, some of the last 64 answers were no longer replayed.
- [NEW-340](NEW-340.md): A recursive watch missed the changes in a folder that had just been renamed.
- [NEW-341](NEW-341.md): Timers of one actor that are due together fire one at a time, and late.
- [NEW-342](NEW-342.md): A guest's timer runs an E2B sandbox that is paused.
- [NEW-343](NEW-343.md): A terminal that was killed left its foreground program running.
- [NEW-344](NEW-344.md): When a router died, the client of an upgraded connection saw a clean end.
- [NEW-345](NEW-345.md): Two pauses or moves failed E2B's `files.list` of a small folder.
- [NEW-350](NEW-350.md): A rebuild on a machine that was put back from a snapshot used its old catalog, if the store had grown since.
- [NEW-351](NEW-351.md): A node that was frozen through a retirement commits packs that only retired servers have.
- [NEW-352](NEW-352.md): A copy of a running cluster's folder stopped the original.
- [NEW-353](NEW-353.md): Two retirements at once can leave too few store servers.
- [NEW-354](NEW-354.md): A store server cannot be retired once another has its address.
- [NEW-355](NEW-355.md): `torpor up` could not rebuild its registry in a folder that had moved.
- [NEW-356](NEW-356.md): An old registry could not be rebuilt once three of its store servers had been retired.
- [NEW-360](NEW-360.md): `torpor ready` passed while a store server on an old disk still lacked its newer packs.
- [NEW-365](NEW-365.md): A node that started on a copy of a full store let the other nodes confirm writes that the copy never got.
- [NEW-366](NEW-366.md): A cluster and its copy that started together both confirmed writes.
- [NEW-367](NEW-367.md): The deletion of a sandbox that had been awake at many rebuilds could fail a whole batch of writes.
- [NEW-375](NEW-375.md): A timer's job was cut when the node that had fired it stopped.
- [NEW-376](NEW-376.md): A cancellation listed a retired server again, and two retirements counted on each other.
- [NEW-380](NEW-380.md): A rollback for writes that the registry had forgotten was not in the timeline.
- [NEW-381](NEW-381.md): An upload that waited for another could keep the end of the other's bytes.
- [NEW-382](NEW-382.md): A stream could wake a paused sandbox after a pause whose client had hung up.
- [NEW-390](NEW-390.md): `torpor ready` passed while an empty store server had a lost one's address under a new name.
- [NEW-395](NEW-395.md): New machines found a second cluster if every store server with data is down.
- [NEW-396](NEW-396.md): A node on a copy of the store accepts a checkpoint that only the original has.
- [NEW-397](NEW-397.md): A late snapshot of a cluster can hide from a rebuild what its copy confirmed.
- [NEW-398](NEW-398.md): A first start that was interrupted could not go on once a store server had moved.
- [NEW-400](NEW-400.md): A client could forge the runtime's headers with an underscore.
- [NEW-401](NEW-401.md): A pause that a client has given up can still end a later hold.
- [NEW-402](NEW-402.md): A guest that answers first and reads slowly loses the rest of the body.
- [NEW-403](NEW-403.md): After racing renames, a recursive watch could report changes outside its tree.
- [NEW-410](NEW-410.md): After a crash in a swap of timers, a guest could move none of its 64.
- [NEW-411](NEW-411.md): Timers that crashes leave behind count towards a guest's limits.
- [NEW-420](NEW-420.md): A guest that answers before each exit spends more than three ids.
- [NEW-421](NEW-421.md): On a swamped machine, requests are delivered or refused late, and some hang.
- [NEW-450](NEW-450.md): Repair wrote a forged copy over a rotten true one.
- [NEW-451](NEW-451.md): A store server's announcer inherited its operator's secrets.
- [NEW-460](NEW-460.md): A request that had run got 404, if its actor was deleted while the router tried again.
- [NEW-461](NEW-461.md): A fork that a client had given up could bring a deleted actor back.
- [NEW-462](NEW-462.md): A timer that had been put off or cancelled fired at its old time, if that save was slow.
- [NEW-470](NEW-470.md): Ctrl-C did nothing once Enter had been pressed, and later hit the next program.
- [NEW-471](NEW-471.md): A terminal lost Ctrl-D.
- [NEW-472](NEW-472.md): A line that was cancelled with Ctrl-C or Ctrl-U was delivered all the same.
- [NEW-473](NEW-473.md): A request whose body was still arriving at an E2B pause ran the paused sandbox.
- [NEW-474](NEW-474.md): A job that a terminal left behind blocked for good on its output.
- [NEW-475](NEW-475.md): `torpor actor cp work:~ FOLDER` replaced that folder's own files.
- [NEW-476](NEW-476.md): With an egress header, the node changed a request's path.
- [NEW-477](NEW-477.md): The Go client sent an empty POST or PUT with no length.
- [NEW-478](NEW-478.md): `nohup torpor actor exec` abandoned its command.
- [NEW-479](NEW-479.md): An E2B pause that was refused destroyed the memory that an earlier pause had saved.
- [NEW-480](NEW-480.md): A restore drill that left one store server out took the real cluster over.
- [NEW-481](NEW-481.md): An empty store server with the name of one that ran unlisted it.
- [NEW-482](NEW-482.md): Two drains at once drained the last node without `--force`.
- [NEW-483](NEW-483.md): A rebuild listed a store server that had moved at its old address, and then failed.
- [NEW-490](NEW-490.md): A rebuild uses an old catalog if everything that knows of the newer store servers is down.
- [NEW-495](NEW-495.md): Commands that were given a copy of a cluster's folder acted on the original.
- [NEW-496](NEW-496.md): A first start that was interrupted could not go on once a store server had been retired or replaced.
- [NEW-497](NEW-497.md): A save on a full store failed for as long as the store was slow to read.
- [NEW-500](NEW-500.md): `torpor store check` failed a sound, busy actor, and read a failed template again for each actor.
- [NEW-501](NEW-501.md): `torpor store check` passed while the catalog or the data key lacked copies.
- [NEW-502](NEW-502.md): A new store server never enrolled again if the registry lost its enrolment before the catalog had it.
- [NEW-510](NEW-510.md): A resume that was refused with 412 woke its actor.
- [NEW-511](NEW-511.md): A guest was put to sleep while it slowly read a download.
- [NEW-512](NEW-512.md): A guest's refusal was broken off if it left the request's body unread.
- [NEW-513](NEW-513.md): A client could forge the runtime's headers with a dot.
- [NEW-514](NEW-514.md): `torpor actor call` reported a request that had run as failed.
- [NEW-515](NEW-515.md): A server could be removed on the proof for a retirement that had been cancelled.
- [NEW-516](NEW-516.md): A store server that enrolled again could undo a change of its retirement.
- [NEW-520](NEW-520.md): An upload could succeed and leave other bytes at the end of its file.
- [NEW-521](NEW-521.md): A wake repeats the edges of an epoll that is in flight on a socket.
- [NEW-522](NEW-522.md): A wake can add tens of milliseconds to an idle process's processor time.
- [NEW-545](NEW-545.md): The last node could be drained without `--force` while another was slow to answer.
- [NEW-550](NEW-550.md): A background job took what was typed for the foreground.
- [NEW-551](NEW-551.md): After a wake, an epoll inside another could lose an edge.
- [NEW-570](NEW-570.md): The guest agent's client could call a command undelivered that had run.
- [NEW-575](NEW-575.md): A rebuild of an old registry took a store server for the one that once had its address.
- [NEW-576](NEW-576.md): `torpor store retire` asked for no proof if the server had just lost its disk.
- [NEW-577](NEW-577.md): `torpor store check` failed on a sound store if a server was added or retired meanwhile.
- [NEW-578](NEW-578.md): A rebuild of an old registry refused the names of hosts in `--servers`.
- [NEW-590](NEW-590.md): `torpor store retire` asks for no proof once a server that lost its disk has stopped filling.
- [NEW-600](NEW-600.md): A pause got `not_delivered`, though it had taken effect and ended the hold.
- [NEW-601](NEW-601.md): A durable repeat got the whole answer of a request whose work a crash had undone.
- [NEW-610](NEW-610.md): `torpor actor cp` wrote a folder through a symlink, and overwrote other files.
- [NEW-611](NEW-611.md): E2B's `createSnapshot` was refused with 429, although it had made the snapshot.
- [NEW-612](NEW-612.md): With an egress header, an upload was cut short while the guest saw it succeed.
- [NEW-613](NEW-613.md): An E2B pause that was refused for a rollback paused the sandbox all the same.
- [NEW-614](NEW-614.md): With an egress header, a guest that closes its sending side gets no answer.
- [NEW-615](NEW-615.md): The reboot of an E2B pause could follow the `connect` that ended the pause.
- [NEW-616](NEW-616.md): A `files.remove` that a move cut ran twice.
- [NEW-617](NEW-617.md): A pause that a `connect` overtook stalled a running sandbox.
- [NEW-620](NEW-620.md): A store server that was listed by a host name could be counted twice.
- [NEW-621](NEW-621.md): A rebuild can keep an old registry's stale entry of a store server, and then fail.
- [NEW-630](NEW-630.md): A node that thawed took its new lease only after a check against the store.
- [NEW-631](NEW-631.md): After a stall that struck every node, routers gave up on the others too soon.
- [NEW-632](NEW-632.md): The scenario `all-leases` could thaw the nodes before their leases had run out.
- [NEW-633](NEW-633.md): Two tests of the catalog failed if their node was idle for 3 s.
- [NEW-645](NEW-645.md): A request that the Go client has given up can run in the next actor of that id.
- [NEW-646](NEW-646.md): Input for a command that had closed its stdin was taken, and dropped.
- [NEW-647](NEW-647.md): A fork or a snapshot had the processes that its source's timeout was to end.
- [NEW-648](NEW-648.md): `connect` did not end a pause that a node with a fast clock had begun.
- [NEW-649](NEW-649.md): A sandbox that a fast clock has paused is called running.
- [NEW-650](NEW-650.md): `torpor secret change --dir` could not finish in a folder that had moved.
- [NEW-660](NEW-660.md): The test of NEW-611 failed if the registry stalled as it made the fork.
- [NEW-661](NEW-661.md): A test of a second cluster knew only one of two right errors.
- [NEW-665](NEW-665.md): The busy guests of four nodes starved a client on a small machine.
- [NEW-680](NEW-680.md): A pause cut a durable answer that the guest had finished.
- [NEW-690](NEW-690.md): On an overloaded machine, requests can still be delivered or refused late.
- [NEW-700](NEW-700.md): On the sandbox build of format 3, an answer that was cut short looked whole.
- [NEW-701](NEW-701.md): Trailers were dropped, so a failure that a guest reported in one was lost.
- [NEW-702](NEW-702.md): deploy.md said that `--deny-egress` denies more than it does.
- [NEW-710](NEW-710.md): A guest cannot tell a timer's call that it does not want.
- [NEW-711](NEW-711.md): Deleting an actor that a node holds logs a warning.
- [NEW-720](NEW-720.md): A killed node that gets a new disk never finds its old cgroups.
- [NEW-721](NEW-721.md): `torpor up` never rotates its logs.
- [NEW-730](NEW-730.md): Any answer on the way to a bucket was taken for a fact about its data.
- [NEW-731](NEW-731.md): After an upgrade from format 3, the data key counted as lost, and rot in old packs stayed.
- [NEW-732](NEW-732.md): A deleted actor's packs stayed in nodes' disk caches.
- [NEW-740](NEW-740.md): A terminal accepted modes that it ignored.
- [NEW-741](NEW-741.md): A hardware watchpoint was accepted, and never fired.
- [NEW-742](NEW-742.md): A new actor had an uptime of minutes.
- [NEW-743](NEW-743.md): A write to a private mapping detached its neighbours from the file.
- [NEW-750](NEW-750.md): Calls dropped the fields and parameters that they did not know, and reported success.
- [NEW-751](NEW-751.md): A second snapshot or fork under one name kept the old state, and reported success.
- [NEW-752](NEW-752.md): A deleted actor's token opened the next actor of that id.
- [NEW-753](NEW-753.md): A node served plain HTTP on any address, unless it was told not to.
- [NEW-754](NEW-754.md): A token for reading showed the values of templates' variables.
- [NEW-755](NEW-755.md): A pause that met a crash undid another pause, which had succeeded.
- [NEW-756](NEW-756.md): A write of several files put a file under another name.
- [NEW-757](NEW-757.md): Newer clients of E2B's API were refused, or misled.
- [NEW-770](NEW-770.md): `--wait` did not bound a command whose actor was awake.
- [NEW-771](NEW-771.md): A program in the guest could read half of an upload.
- [NEW-772](NEW-772.md): `cp` dropped FIFOs and split hard links.
- [NEW-773](NEW-773.md): A command that was killed left children in other process groups.
- [NEW-774](NEW-774.md): An image's settings were lost.
- [NEW-775](NEW-775.md): Ordinary files were misread.
- [NEW-800](NEW-800.md): The file that Node loads first spoilt reports of coverage, and a script's own option turned it off.
- [NEW-801](NEW-801.md): An asynchronous write ignored `RWF_DSYNC` and `RWF_APPEND`.
- [NEW-802](NEW-802.md): `torpor cluster init` founded a second cluster while the first one's servers announced their data.
- [NEW-803](NEW-803.md): A tenure took the random number of a wrapped key for a claim.
- [NEW-880](NEW-880.md): A put to a shared folder fails while another node clears up.
- [NEW-881](NEW-881.md): A change was confirmed by a mark of another copy of the store.
- [NEW-920](NEW-920.md): A hold stood still while a drain could not save its guest.
- [NEW-921](NEW-921.md): A full node forgot a resume.
- [NEW-970](NEW-970.md): The secrets and the snapshot of a deleted actor passed to the next actor of that id.
- [NEW-980](NEW-980.md): A thawed member took a minute to catch up.
- [NEW-981](NEW-981.md): A move reset a call whose server had yet to close.
- [NEW-990](NEW-990.md): A rebuild emptied the registry before it found that a node's log was missing.
- [NEW-991](NEW-991.md): The test of network floods counted some sockets many times.
- [NEW-1000](NEW-1000.md): A deleted actor's note stays for as long as any store server is down.
- [NEW-1010](NEW-1010.md): Half of a burst of E2B calls failed, where they should have queued.
- [NEW-1030](NEW-1030.md): A guest that had begun to die was saved, and crashed at every wake.
- [NEW-1110](NEW-1110.md): A check of the store trusted what a stopped check had read.
- [NEW-1111](NEW-1111.md): Two retirements at once counted on one spare server.
- [NEW-1170](NEW-1170.md): A timer fired though its guest had cancelled it.
- [NEW-1311](NEW-1311.md): A request was interrupted if its kept connection expired while its id was being spent.
- [OPN-1](OPN-1.md): A rebased E2B sandbox that had `envs` ran its commands in the old template's folder.
- [OPN-3](OPN-3.md): A tenant that was never allowed the privilege got a guest that had booted with it.
- [OPN-4](OPN-4.md): An actor that was created privileged could not mount once it was back as it was created.
- [OPN-6](OPN-6.md): A lone router served in a cluster whose format it could not write.
- [OPN-7](OPN-7.md): A rewind to a snapshot from before format 10 gave a rebased actor the wrong template.
- [OPN-2](OPN-2.md): After a rewind, a running E2B sandbox stood still.
- [OPR-1](OPR-1.md): The growth to several nodes took an old copy of the store.
- [OPR-2](OPR-2.md): A token from after the backup worked in the restored cluster, and could not be revoked.
- [OPR-3](OPR-3.md): One rotten bit cost a whole pack in a growth, a backup or a restore.
- [OPR-4](OPR-4.md): `backup create` backed up an old copy of the store.
- [OPR-5](OPR-5.md): After a change of the secret, no secret that was left opened a backup.
- [OPR-6](OPR-6.md): A backup that lacked a part of its sandbox build was called whole.
- [OPR-7](OPR-7.md): `backup create` hid a damaged manifest in its destination.
- [OPR-9](OPR-9.md): An import from a rebuilt cluster repeated seqs.
- [OPR-10](OPR-10.md): An export took its timers later than its memory.
- [OPR-11](OPR-11.md): An export whose router died looked whole over HTTP/1.0.
- [OPR-12](OPR-12.md): A backup hid a crash from the webhooks.
- [OPR-13](OPR-13.md): A growth counted false rollbacks for a sleeper whose node had once died.
- [OPR-14](OPR-14.md): `backup create` deleted the files in its destination's folder `tmp`.
- [OPR-15](OPR-15.md): A restore that was interrupted after its copying refused to run again.
- [OPS-1](OPS-1.md): A node that started before its disk was mounted overwrote what was on that disk.
- [OPS-2](OPS-2.md): One start on an old copy of the store destroyed the newer data in the real store.
- [OPS-3](OPS-3.md): A change of secret on a copy of the store threw away the only secret of the real one.
- [OPS-4](OPS-4.md): A node confirmed durable writes into a bare mount point.
- [OPS-5](OPS-5.md): A copy of a lone node ran beside the original, and the two destroyed each other's actors.
- [OPS-6](OPS-6.md): A power cut soon after the first start emptied the secret.
- [OPS-7](OPS-7.md): Two first starts on one store locked the winner out.
- [OPS-8](OPS-8.md): A kill in the first start left a registry that never started.
- [OPS-9](OPS-9.md): A node that was frozen during a change of secret undid it.
- [OPS-10](OPS-10.md): A cluster's node that was started without `--join` served an empty cluster.
- [OPS-11](OPS-11.md): A stalled change of the secret, and a change back, erased the data key.
- [OPT-1](OPT-1.md): A restore that was interrupted and run again made the count of rollbacks fall at the next restore.
- [OPT-2](OPT-2.md): After a restore that lowered the count of rollbacks, `Undid` said that an undone request stood.
- [OPT-3](OPT-3.md): A retired build was deleted from the store although a rewind needed it.
- [OPT-4](OPT-4.md): A restore that is killed just before its last write refuses to run again.
- [OUT-2](OUT-2.md): `torpor mcp` did not end at SIGTERM while a command ran.
- [PBL-1](PBL-1.md): Two servers could listen on one port.
- [PBL-2](PBL-2.md): When its endpoint was not found, a node went to Amazon in silence.
- [PBL-3](PBL-3.md): A watch of a file was not told of some changes to its links.
- [PBL-4](PBL-4.md): `/etc/mtab` and `/etc/hostname` were missing.
- [PBL-5](PBL-5.md): A wake changed, or failed to report, what a laptop's suspend does not.
- [PBL-6](PBL-6.md): The root was called `9p`, so tools did not take it for a disk.
- [PBL-7](PBL-7.md): The join file took any word for an address.
- [PBL-9](PBL-9.md): `COPY --chown=1200` gave the group of that account, and not 1200.
- [PBL-10](PBL-10.md): An E2B build kept `${NAME:-DEFAULT}` and unset names as text.
- [PBL-8](PBL-8.md): `Secret.fill` threw for a secret that had just been made.
- [PBR-7](PBR-7.md): After a rebase, an E2B sandbox with `envs` kept its old template's working folder.
- [PBR-5](PBR-5.md): In Python, a `run` that was cancelled before its first answer left its command running.
- [PBR-6](PBR-6.md): Python's blocking client failed once the main thread had ended.
- [PBR-8](PBR-8.md): In TypeScript, an abort no longer ended the reading of logs after a collection of garbage.
- [PBR-1](PBR-1.md): An append on a mounted bucket overwrote what another writer had added.
- [PBR-3](PBR-3.md): A container could not change a symlink of its image.
- [PRO-1](PRO-1.md): A node that had died for good could not be dismissed.
- [PRV-1](PRV-1.md): A guest that booted just after its tenant was allowed the privilege did not get it.
- [PRV-2](PRV-2.md): A file on a mounted bucket stayed empty if an exit had closed it.
- [PUB-4](PUB-4.md): A build's secret stayed in the template if the step renamed a folder above it.
- [PUB-5](PUB-5.md): `ARG` was ignored after an `ENV` of its name.
- [PUB-6](PUB-6.md): An E2B build succeeded although its start command had failed.
- [PUB-7](PUB-7.md): An E2B template lost the start command of the one that it began with.
- [PUB-8](PUB-8.md): An E2B build copied to a folder that was called `$APP`.
- [PUB-9](PUB-9.md): `COPY` of a folder gave a new destination that folder's mode and owner.
- [PUB-10](PUB-10.md): `COPY` onto a symlink replaced the link.
- [PUB-11](PUB-11.md): Of two stages with one name, the first was used.
- [PUB-12](PUB-12.md): A `resolv.conf` that a build copied in left its actors unable to look names up.
- [PUB-13](PUB-13.md): Under `USER NAME:GROUP`, an actor's commands got the user's other groups too.
- [PUB-14](PUB-14.md): `ADD root.tar /` failed for any usual root file system.
- [PUB-15](PUB-15.md): `ENTRYPOINT [""]` failed the build at its end.
- [RCD-1](RCD-1.md): One rotten bit in one member's database spread to all three, and lost an actor.
- [RCD-2](RCD-2.md): An expiry that had been ended still paused its actor.
- [RCD-3](RCD-3.md): On a full store, a request behind a snapshot was refused with no word of the store.
- [RCD-4](RCD-4.md): After a rebuild, an old disk brings deleted actors' packs back for good (open).
- [RCR-6](RCR-6.md): A lone router answered a rewind only after a lease, if its node stalled.
- [RCR-2](RCR-2.md): The repeat of a request that a crash had undone in part got `already_ran`.
- [RCR-3](RCR-3.md): A request whose connection its guest never accepted got `already_ran`.
- [RCR-4](RCR-4.md): A request that a pause had cut ran again after a crash, and was in neither list.
- [RCR-1](RCR-1.md): A request ran after one that had reached another router later, since its node forgave the delay.
- [REA-1](REA-1.md): A pipelined request ran after a later one of its own burst.
- [REA-2](REA-2.md): After a crash, a split serial request ran beside the next one.
- [REA-3](REA-3.md): A spare sandbox's dead helper was blamed on the actor's memory.
- [REA-4](REA-4.md): A serial request that a stop or `--max-busy` had cut ran beside the next one.
- [REC-1](REC-1.md): A repeat of a rewind or a reboot took effect again if another had come between.
- [REC-2](REC-2.md): A session said that undone answers still held.
- [REC-4](REC-4.md): One request with an issued token stalled a router that could not reach the registry.
- [REC-5](REC-5.md): A request that never reached its guest got `already_ran`.
- [REC-6](REC-6.md): Concurrent requests sometimes reached the guest in the wrong order.
- [REC-8](REC-8.md): A request with an issued token was refused long before its deadline.
- [REC-9](REC-9.md): A request passed one that had reached another router half a second earlier.
- [REG-1](REG-1.md): A node that was cut off from its store, and replaced, destroyed the actors of its replacement when its link returned.
- [REG-2](REG-2.md): If the store was a few seconds late, a node adopted an old registry for good.
- [REG-3](REG-3.md): A rebuild believed a store server that had an old disk, and threw away the newer catalog of one that was only down.
- [REG-4](REG-4.md): While the store was out of reach, changes were confirmed that an old disk then undid in silence.
- [REG-5](REG-5.md): One member with its disk from before a rebuild stopped the whole registry for good.
- [REG-6](REG-6.md): A record of an absence on one old disk made a sound member give up its log.
- [REG-7](REG-7.md): A fork of an actor with a long `allow_egress` wedged that actor and its worker.
- [REG-8](REG-8.md): A rebuild that had failed for lack of store servers kept new store servers from joining.
- [REG-9](REG-9.md): While two of four store servers were silent, the catalog's retries filled the disks of the others.
- [REG-10](REG-10.md): After a node lost its disk, ids that had been delivered and answered were delivered again.
- [REG-11](REG-11.md): If the newest snapshot was damaged, a rebuild could use an earlier one and say nothing.
- [REG-12](REG-12.md): One node whose clock was days fast erased revocations for the whole cluster.
- [REG-13](REG-13.md): A registry that once reached its quota never took a write again.
- [REG-14](REG-14.md): Deleting a template while it was being renewed deleted the new one from under its actors.
- [REG-15](REG-15.md): A second copy of a transaction undid a build's retirement, or brought back a deleted secret.
- [REG-16](REG-16.md): A member whose disk was only a moment old panicked.
- [REG-17](REG-17.md): `torpor up` did not start on members' folders that had been copied one after another.
- [REG-18](REG-18.md): A rebuild set the service clock back, so sandboxes outlived their timeouts.
- [REQ-1](REQ-1.md): A durable request that was answered in full lost its work.
- [REQ-2](REQ-2.md): A move lost the actor's hold if another router had a request for that actor meanwhile.
- [REQ-3](REQ-3.md): A client's last bytes on an upgraded connection were dropped.
- [REQ-4](REQ-4.md): A failed answer with no length passed for whole if its guest shared a worker.
- [REQ-5](REQ-5.md): When a router died, an HTTP/1.0 client took its cut-off answer for whole.
- [REQ-6](REQ-6.md): A guest that had stopped listening, and kept growing, held its worker.
- [REQ-7](REQ-7.md): A guest that ended many streams and then computed could not be preempted.
- [REQ-8](REQ-8.md): After one actor of a template had been large, its new actors were never woken.
- [REQ-9](REQ-9.md): A request for an actor that could not fit stopped every other wake.
- [REQ-10](REQ-10.md): A fork or a pause whose save was stuck was never answered.
- [REQ-11](REQ-11.md): A repeated PATCH answered 200, and the disk had not grown.
- [REQ-12](REQ-12.md): A reboot answered that a command had started, though it never listened.
- [REQ-13](REQ-13.md): A pause that was answered during a drain did not end the hold.
- [REQ-14](REQ-14.md): A pause got `not_delivered`, and then took effect.
- [REQ-15](REQ-15.md): A reboot and a PATCH got 429 when the actor was stuck and its queue was full.
- [REQ-16](REQ-16.md): A slow client kept a sleeping actor in RAM.
- [REQ-17](REQ-17.md): A request with a large body was overtaken by a later one while its router was frozen.
- [RST-1](RST-1.md): An export and an import forgot spent ids.
- [RST-2](RST-2.md): A restore and a backup gave five wrong results that only the manual mentioned.
- [RUN-1](RUN-1.md): Idle guests that sent a heartbeat kept every other actor from waking.
- [RUN-2](RUN-2.md): A guest that was slow to exit was saved while it died.
- [RUN-3](RUN-3.md): A delivered request got no answer while the registry had no quorum.
- [RVC-1](RVC-1.md): A crash undid an answered request whose guest had synced and then called out.
- [RVC-2](RVC-2.md): A checkpoint from the middle of a serial request made its guest crash at every wake.
- [RVC-3](RVC-3.md): A server that hung up at once held up its port's next request for a second.
- [RVW-2](RVW-2.md): A damaged fallback kept a sound actor hot, and failed its backups.
- [RVW-3](RVW-3.md): The backups of an actor that was back from the cold tier still needed the bucket.
- [RWA-3](RWA-3.md): A rewind keeps a timer that was set while its snapshot was being saved.
- [RWT-3](RWT-3.md): A repeat that waited in vain for a checkpoint could get `unconfirmed` from a healthy node.
- [RWX-2](RWX-2.md): A step with a read-only mount cannot make a user namespace.
- [RXG-1](RXG-1.md): The tags in `also` had no bound.
- [RXG-2](RXG-2.md): Many tags with large settings got `unconfirmed`.
- [RXN-1](RXN-1.md): After an undone upgrade, a new actor crashed at a fault.
- [RXO-1](RXO-1.md): A run that handled many signals hung its context.
- [RXO-2](RXO-2.md): A missing time in a DataFrame's list became the text "NaT".
- [RXT-1](RXT-1.md): Two tests of repair could fail on a swamped machine.
- [RZC-1](RZC-1.md): A refused call ended the pause of a full tenant's sandbox.
- [RZL-1](RZL-1.md): A slow guest lost a WebSocket's last messages after its server had closed cleanly.
- [RZN-1](RZN-1.md): A fenced incarnation still held requests behind a pause or a fork.
- [RZN-2](RZN-2.md): A copy onto one name of a hard link takes the watch of the other name.
- [RZO-1](RZO-1.md): A rewind to a snapshot from before format 8 lost a timer that an earlier rewind had brought back.
- [RZR-1](RZR-1.md): A WebSocket to a host with egress headers turned a reset into a clean end.
- [RZR-2](RZR-2.md): A forwarded client's reset never reached its server, if it came during a slow pause.
- [SBX-1](SBX-1.md): A process that forked after a wake was killed, or crashed its sandbox.
- [SBX-2](SBX-2.md): A restore of thousands of processes was taken to have hung.
- [SBX-3](SBX-3.md): A child that leaked while it started a subprocess got pid 1 killed.
- [SBX-4](SBX-4.md): Many small kernel objects made a save run out of memory.
- [SBX-5](SBX-5.md): The OOM killer blamed a small pid 1 for memory that its children held.
- [SBX-6](SBX-6.md): System V segments, and attributes of files in /dev/shm, crashed the guest.
- [SBX-7](SBX-7.md): A timerfd that was in flight at a save woke dead.
- [SBX-8](SBX-8.md): A limit below what /dev/shm held undid requests, and left an actor that could not wake.
- [SBX-9](SBX-9.md): A rescue could not start on a full disk.
- [SBX-10](SBX-10.md): After a failed write or fallocate, a file had one size before a sleep and another after it.
- [SBX-11](SBX-11.md): A guest that had allocated more than 1 TiB could not be saved.
- [SBX-12](SBX-12.md): A frozen guest that could not run under its new limit was given a request.
- [SBX-13](SBX-13.md): A program could tell from three calls' results that it had been saved.
- [SCH-1](SCH-1.md): A request was delivered without a worker, and then waited for a boot.
- [SCH-2](SCH-2.md): A guest that loads computes without a worker while its node stalls (open).
- [SCH-3](SCH-3.md): After light wakes of a template, its large actors were let in with too little RAM.
- [SBX-14](SBX-14.md): A guest crashed if the host had no descriptor for a process's stub.
- [SDK-1](SDK-1.md): One upload could run twice, and wipe out a later edit.
- [SDK-2](SDK-2.md): Over HTTPS, a sandbox's `listSnapshots` was always empty.
- [SDK-3](SDK-3.md): A token that was made for a long id did not open its sandbox.
- [SDK-4](SDK-4.md): Under `E2B_DOMAIN`, the name from `getHost` gets 403 after a `connect` by the short id.
- [SDK-5](SDK-5.md): Behind a proxy, a cut link can hide a rollback from an E2B client.
- [SDK-6](SDK-6.md): A router's late attempt opened a sandbox's network again.
- [SDK-7](SDK-7.md): When RAM was short, a command that had timed out still ran its later steps.
- [SDK-8](SDK-8.md): An endless run that a pause broke off blocked its context for good.
- [SEC-1](SEC-1.md): A stranger with no token could fill a node's memory through the API's port.
- [SEC-2](SEC-2.md): A guest could redirect its caller to the API, and so delete another actor.
- [SEC-3](SEC-3.md): A guest could read the secret that the node adds to its requests.
- [SEC-4](SEC-4.md): Listing snapshots let any token fill a router and the registry.
- [SEC-5](SEC-5.md): Single bytes for a guest that did not read cost 700 bytes each.
- [SEC-6](SEC-6.md): Unfinished handshakes on an internal port filled its process.
- [SEC-7](SEC-7.md): Seventy small bodies of JSON took a router to 2 GiB.
- [SEC-8](SEC-8.md): An answer with many headers held 3.5 MiB, and counted as 32 KiB.
- [SEC-9](SEC-9.md): A sentry could make the node hold 64 KB for each byte.
- [SEC-10](SEC-10.md): A rescue could use up the node's descriptors.
- [STF-1](STF-1.md): A bucket at its quota stayed full for good.
- [STF-2](STF-2.md): A store server with a stuck disk held up the collector.
- [STF-3](STF-3.md): A passing read error of a folder was called a loss.
- [STF-4](STF-4.md): A folder that ran out of inodes stayed full for good.
- [STO-1](STO-1.md): A vacuum that met a full disk destroyed the packs that were put while it ran.
- [STO-2](STO-2.md): A store that was a quarter replaced pages stayed full for good.
- [STO-3](STO-3.md): When one machine with three store servers was lost, no node could start.
- [STO-4](STO-4.md): `torpor store retire` never returned if two servers were gone, or the server's disk had failed.
- [STO-5](STO-5.md): A stuck disk under a node's cache hung its actors' saves.
- [STO-6](STO-6.md): On a full disk, reads said that intact data did not exist.
- [STO-7](STO-7.md): Reads waited longer and longer for a server whose disk was stuck.
- [STO-8](STO-8.md): After a vacuum that failed at its last step, the next start dropped the volume's newer packs.
- [STO-9](STO-9.md): One flipped bit killed a store server after every start.
- [STO-10](STO-10.md): A call to a bucket had no time limit.
- [STO-11](STO-11.md): Upkeep threw away the last copy of a pack.
- [STO-12](STO-12.md): Repair reported lost data when nothing was lost.
- [STR-1](STR-1.md): One rotten bit in one store server's index stopped every node.
- [STR-2](STR-2.md): A rewind gave up the actor's state for a snapshot that could not be used.
- [STR-3](STR-3.md): All three copies of a pack could be on one machine.
- [STR-4](STR-4.md): A store of two zones never saved again after one was replaced.
- [STR-5](STR-5.md): No store server could be retired while the cold bucket was away.
- [STR-6](STR-6.md): A restored actor never went cold again, and yet needed the bucket to wake.
- [SUI-1](SUI-1.md): A test of garbage and backups passed only when its backup had timed out.
- [SUI-2](SUI-2.md): Four planted bugs were no longer caught.
- [SUS-4](SUS-4.md): One tenant's failing rebases kept another tenant's actor from serving.
- [SUS-5](SUS-5.md): A rebase's trial kept the hosts and the privilege that a call had taken away.
- [SUS-6](SUS-6.md): A trial's processor time and traffic were in nobody's usage.
- [SUS-7](SUS-7.md): With a token for a prefix, MCP's `delete_snapshot` always failed.
- [TEN-1](TEN-1.md): One call of 595 bytes ran a node out of memory.
- [TEN-2](TEN-2.md): An image's very large configuration ran a node out of memory.
- [TEN-3](TEN-3.md): A step could have the node keep all that it wrote.
- [TEN-4](TEN-4.md): A node kept deleted templates in RAM.
- [TEN-5](TEN-5.md): A build with 20,000 variables kept a processor busy, even after its token was revoked.
- [TEN-6](TEN-6.md): A tenant could read another owner's template that had the tenant's very name.
- [TEN-7](TEN-7.md): A deleted tenant's token could use the admins' private templates for a second.
- [TEN-8](TEN-8.md): An admin's `FROM` took a tenant's private template in place of an image.
- [TEN-9](TEN-9.md): A build counted its bytes once for each step, and a cached step's parent not at all.
- [TEN-10](TEN-10.md): Refused events held up all later ones.
- [TEN-11](TEN-11.md): `unused_for` listed actors that had just answered.
- [TEN-12](TEN-12.md): A build's actor ended a list early.
- [TEN-14](TEN-14.md): A tenant could keep the admin's creations, forks and snapshots from succeeding.
- [TEN-15](TEN-15.md): A full tenant's work under way was cut off.
- [TEN-16](TEN-16.md): No actor expired while one of two nodes stopped.
- [TEN-17](TEN-17.md): A deleted actor's last usage was never counted.
- [TEN-18](TEN-18.md): An answer could quote a secret of a header that named two.
- [TEN-19](TEN-19.md): A `PATCH` that got 400 had changed the actor's limits.
- [TEN-20](TEN-20.md): A `PATCH` ignored `"expires": null`.
- [TEN-21](TEN-21.md): A full tenant's repeat was told that it had not been delivered.
- [TEN-22](TEN-22.md): A tenant passed its limit on disk with a template made from a shared one.
- [TEN-23](TEN-23.md): After its limits were lowered, a tenant made new actors with the old ones.
- [TEN-24](TEN-24.md): Another's actor kept an empty tenant from being deleted.
- [TEN-25](TEN-25.md): A tenant whose limit is `*` could not name one public host.
- [TEN-26](TEN-26.md): A build's defaults ignored its tenant's limits.
- [TEN-27](TEN-27.md): An admin's new template under a full tenant's names was not refused.
- [TEN-28](TEN-28.md): The event of a rewind had no labels and no expiry.
- [TEN-29](TEN-29.md): An upload with no body made its handler panic.
- [STS-1](STS-1.md): After a cut, a node took a new lease at once, and then held requests for up to 19 s.
- [STS-2](STS-2.md): A node that had lost only the store went on taking wakes.
- [SUS-1](SUS-1.md): Each fork of a fork added its ancestors' bytes to a tenant's usage.
- [SUS-2](SUS-2.md): By a rebase, a tenant ran its own commands with an admin's secret.
- [SUS-3](SUS-3.md): Rebased forks kept deleted templates in the store, and no quota counted them.
- [SUS-8](SUS-8.md): An answer that was written under TCP_CORK in two parts never ended.
- [SWM-1](SWM-1.md): A guest that was parked with no image was loaded again at once.
- [SWM-2](SWM-2.md): A heavy wake waited behind a background fill.
- [SWM-3](SWM-3.md): Sweeps began however far a node was past its bound.
- [TOO-1](TOO-1.md): A snapshot of an imported actor lost its memory with the next sandbox build.
- [TOO-2](TOO-2.md): One rotten bit in a destination's wrapped key lost every backup.
- [TOO-3](TOO-3.md): After a rebuild, an E2B sandbox ran on past its timeout.
- [TOO-4](TOO-4.md): A node that stalled across a retirement booted guests on the deleted build.
- [TOO-5](TOO-5.md): One damaged summary stopped every later prune.
- [TOO-6](TOO-6.md): With two of five store servers down, no node serves after an upgrade from format 5 (open).
- [TOO-7](TOO-7.md): An E2B client that connected after the backup missed the restore.
- [TOO-8](TOO-8.md): While the cold tier's bucket was away, no actor was backed up.
- [TOO-9](TOO-9.md): A growth accepted a killed node of format 3, and a request then ran twice.
- [UPG-2](UPG-2.md): A client's own reboot made a backup exit with 1.
- [UPG-1](UPG-1.md): A lone router's 504 for a rewind had no `Idempotency-Key`.
- [UPG-3](UPG-3.md): Tidying destroyed a sleeper if the bucket dropped one put.
- [UPG-4](UPG-4.md): The backup of a drill whose secret was changed locked the original out.
- [UPG-6](UPG-6.md): After a passing read error, a prune deleted a backup that it was to keep.
- [UPG-7](UPG-7.md): A read error during a growth put zeros in place of sound packs.
- [EAS-7](EAS-7.md): A process that was slow for a moment failed `upgrade finish`.
- [UPG-5](UPG-5.md): A restore marked its store with the previous format.
- [USE-1](USE-1.md): `exec` said that a command which had run was not delivered.
- [USE-2](USE-2.md): A new `Session` hid a rollback from its retrying client.
- [USE-3](USE-3.md): A retrying client missed a rollback that followed one that it was told of.
- [USE-4](USE-4.md): `actor fork` and `actor snapshot` gave no sign of a rollback.
- [USE-5](USE-5.md): `cp` gave a mixture of two versions of a file.
- [USE-6](USE-6.md): In an E2B build, a relative working folder moved with each step's user.
- [USE-7](USE-7.md): An E2B build with 20 small copies got 429.
- [USE-8](USE-8.md): `WORKDIR /`, `ENV USER` and `ENV HOME=/root` did not hold for commands.
- [USE-9](USE-9.md): An E2B build kept `$HOME` as text.
- [USE-10](USE-10.md): `e2b sandbox create` opened the network of a snapshot that had none.
- [USE-11](USE-11.md): A server that `exec` had followed hung for 7 minutes in a fork, and after a rewind.
- [USR-1](USR-1.md): Python's SDK failed at `get_info` and `list`.
- [USR-2](USR-2.md): A template or a snapshot with an underscore in its name got 400.
- [USR-3](USR-3.md): Some of E2B's SDKs refused the documented key.
- [USR-4](USR-4.md): One visitor of a preview got another's answer.
- [USR-5](USR-5.md): A preview never got its app's own key.
- [USR-6](USR-6.md): A preview could not tell that its visitor used HTTPS.
- [USR-7](USR-7.md): A watch reported an upload over a file as a creation.
- [USX-1](USX-1.md): `actor expire` confirmed a later end for an E2B sandbox, which its timeout then deleted.
- [USX-2](USX-2.md): A creation with a longer `ttl` succeeded, and the actor was deleted at its first.
- [USX-3](USX-3.md): Ctrl-C did not stop a bash script.
- [USX-4](USX-4.md): A detached job stood still once somebody had looked at its output and left.
- [USX-6](USX-6.md): With no `--`, `exec` took its command's flags for its own.
- [USX-7](USX-7.md): A job's kept output lacked what somebody had seen in passing.
- [USX-8](USX-8.md): A closed terminal left its shell and its command running.
- [USX-9](USX-9.md): Under `npm run`, `exec` took one Ctrl-C for two.
- [USX-10](USX-10.md): `exec --wait-output` ended with 0 when a signal had killed its jobs.
- [USX-11](USX-11.md): After a timeout, `exec --json` gave no output, and `attach` denied the timeout.
- [USX-12](USX-12.md): Three slips succeeded, and gave more than was asked for.
- [USX-13](USX-13.md): In TypeScript, a `wait()` beside a reader of `output()` garbled the stream.
- [XCL-1](XCL-1.md): Python's client lost a cancellation that came just as it had connected.
- [XCL-2](XCL-2.md): After Python's `close()`, a `run` returned a part of its output with no error.
- [XRB-1](XRB-1.md): A rebase that has waited for its turn is refused, if its actor went to sleep meanwhile.
- [XRB-2](XRB-2.md): The repeat of a rescue gets key_reused, if the upgrade was finished in between.
- [XRB-3](XRB-3.md): A tenant's kept program reaches the private host of an admin's template.
- [XLA-1](XLA-1.md): A front refused an upload, each time, if the way to its cell was slow.
- [XRQ-1](XRQ-1.md): A save set a FUSE file's size back, and the next appends overwrote earlier ones.
- [XRQ-2](XRQ-2.md): A store to a mapped file of a tmpfs crashed the sandbox.
- [XRQ-3](XRQ-3.md): A timer was set twice if its header was written in parts.
- [XST-1](XST-1.md): After two members had restarted, the loss of the third and of a store server stopped the cluster.
- [XSE-1](XSE-1.md): Requests that waited for cut handlers kept a sound actor from a worker.
- [XSE-2](XSE-2.md): On Node's and asyncio's servers, a cut handler still overwrites a durable write.
- [XSE-3](XSE-3.md): During a timer's long call, requests to other ports are held and refused.
- [YME-1](YME-1.md): A save during a slow `chmod` on FUSE sets the file's size back.
- [YME-2](YME-2.md): After a slow upload, a front that stalled delivered the call late.
- [YME-3](YME-3.md): Python's `close()` beside flowing output raised the wrong error.
