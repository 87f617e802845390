# The fixes of formats 5 to 10

2027-01-10. Status: a record.

The changelog had grown to 10,000 words, and a reader could not find the steps to upgrade among the fixes. These lines ask nothing of a user, so they moved here. [The bugs' entries](bugs/README.md) have the causes.

    git show 2b737610:CHANGELOG.md    # the changelog before the cut

## Format 10, protocol v13

- A small node gives busy guests about a third more of its `--node-memory`, so fewer wakes wait for RAM.
- An overloaded node whose restores are slow keeps answering. It could spend all its time on wakes whose requests were about to be refused.
- A hung save no longer stops a node's other actors, and a caller whose save has failed makes room for the actor that it calls.
- All of a heavy actor's memory loads sooner from a quick disk. A cold file that does not compress fetches only its own bytes, once it has been saved by this release.
- A large save compresses its pages in RAM before it spills any, so it takes less of the disk.
- A small registry's file shrinks within seconds after a burst of writes.
- A shortage of RAM evicts the templates' cached files only for a guest that holds over half of what the node has for guests.
- In an actor, a page keeps its own protection after `fork`, a robust mutex's waiter wakes when the owner dies, and `io_setup` works beside `io_destroy`. An existing actor gains that at its next reboot.
- A node refuses the store of its registry's copy in two more cases: if they differ only by deletions, or only after the first 50,000 keys.
- Requests that are all known to be long get time slices of up to 1 s, and a guest yields its processor only while processors are short.
- Nodes call one another in protobuf, which takes a request less processor time than gob did.
- A node of format 3 that was frozen during the upgrade no longer serves when it comes back beside a member that is as old.
- A repeat of a durable answer never names a checkpoint that has failed, after a crash either.

## Format 9, protocol v12

- While the store is down, nodes open far fewer connections to it, and the catalog keeps its writer.
- Two forged copies of a pack of format 3 or 4 no longer make repair overwrite a true copy that has rotted.
- A member's first start gives a checksum to each row from before format 7, so rot in one no longer goes unseen.
- `make build` and `make rootfs` keep the root file systems in `~/.cache/torpor/rootfs` for a week, and reuse them in every checkout.
- A node or a member that is started just after a kill waits for the old process to let its folder go.
- A repeat that waits beside its durable first answer names the same checkpoint, also if a save has failed meanwhile.
- The answer after a pause never has a lower `Torpor-Checkpoint` than the pause had.
- A checkpoint no longer takes an `EPOLLPRI` of `/proc/torpor/generation` or `/proc/mounts` from the guest. That needs the new sandbox build.
- The Go client's `Run` no longer uses up the notice of a rollback that only its input has met.
- A signed URL is told of a rollback unless its signer has been. Any number of API keys are each told once.
- A registry of any size refuses the store of its own copy, also if the two differ only by a deletion. [The protocol](../docs/protocol.md#limits) has the case that is left.
- The dashboard names the requests that were undone only in part.
- A snapshot that format 6 or 7 made of an imported actor no longer loses its memory when the sandbox build changes.
- A fork of a partly cold actor, or an actor of its snapshot, no longer holds a worker while it waits for the bucket.
- The last node that serves is no longer drained, without `--force`, just after a node of another protocol.
- An E2B build that is reported as lost with its node can no longer replace a template later. One that had already published is reported as `ready`.
- A pack's file whose inode has rotted no longer stops a restore, a backup, its check or a growth. It costs only the actors that need it.
- `torpor backup prune` passes over an unneeded pack whose inode has rotted, and says how many it has left.
- A node that was frozen or cut off during a whole upgrade to a later format stops when it comes back.
- `GET /v1/members` names the store, and not the registry, if its `Torpor-Wait` runs out while a folder or a bucket stalls.
- `torpor backup create` no longer rolls actors back while every node is stalled. It names an actor that is rolled back while it waits, and takes one lease longer if a dead node holds actors.
- A program that watches one file, as `node --watch` does, now sees every upload or copy of it. That needs the new sandbox build and guest agent, which an existing actor lacks.
- The code interpreter interrupts code that awaits, and reports misused magics and errors that have half of a surrogate pair. DataFrames and charts keep their values.
- An outage no longer counts towards the pause of an E2B sandbox at its timeout, and no wall clock can bring that forward.
- A node that stops no longer cuts a slow request, and loses its timers, because no other node served for a moment.
- A snapshot no longer keeps a timer that its guest does not remember.
- A node that has stalled no longer holds and refuses requests for an actor that has gone on elsewhere.
- A snapshot or an export that follows a timer's call no longer has that call made again.
- A rewind to a fallback no longer repeats a timer that its guest had served. A second rewind no longer keeps timers that only the first one's guest had.
- A `GET` that meets a pause or a move no longer shows a lower epoch than an earlier answer. A list says `stale` for such an actor.
- The answer after a pause no longer names an older checkpoint than the pause did, if another request has woken the actor meanwhile.
- Repair replaces lost copies without waiting behind a backup, an export or a compaction. `torpor ready --wait` no longer slows it down.
- When RAM is short, an E2B command whose output a client follows takes turns in RAM, and no longer sleeps for 30 s at a time.
- A turn is held while the thread that read the last answer waits in many short sleeps, for up to 10 minutes. An existing actor needs a reboot for that.
- A reset no longer looks like a clean end to a side that is sending, on an outbound connection, a WebSocket or `torpor actor forward`. For a forwarded server's reset, make the template again.
- A WebSocket to a host with egress headers passes on a half close, and a reset that follows no close frame.
- A forwarded connection that its client resets during a slow pause no longer stays open in the actor.
- One slow page no longer holds up a guest's other threads. An existing actor needs a reboot for that.
- After a crash, an E2B client that is cut off holds up the sandbox's other calls for 2 s, where it did for 55 s.
- All of a node's imports now share one bound on the memory for their folders.
- A build no longer mixes two runs of a step when another build runs that step again. It begins again instead.
- A retrying Go client no longer misses a rollback after `Watch.Close`, `Process.Detach`, or a call for an earlier actor of the same id.
- In the Go client, a link that is cut in a TLS handshake, or in the body of the answer to `Move`, no longer fails the call.
- E2B's `connect` no longer resumes a paused sandbox whose tenant is full. It gets 403.
- `exec --durable` no longer fails at its end because its tenant has become full meanwhile.
- A `.dockerignore` whose lines end in CR alone is no longer ignored. Such a Dockerfile builds too.
- `torpor sim compare` reads reports that have a byte order mark.
- In the Go client, a command or a copy that began from `Expecting` no longer goes on in the next actor of the same id.
- A node refuses the store of a copy of its cluster even after that store has pruned the history in which the two differ.
- `torpor ready` waits for a store server whose machine was put back with its RAM, until that has its packs again.
- Two forged copies of a template's pack no longer make repair overwrite a true copy that has rotted.
- `torpor build retire` refuses the build of a node that has only just taken its lease.
- A prune between two restores no longer lets the second begin with lower seqs and rollbacks than the first.
- A restore fails, and makes no cluster, if a prune deletes its backup meanwhile.
- A restore that was interrupted in its rebuild, and run again, no longer makes the next restore begin with lower seqs and rollbacks.
- The Go client's `Undid` names the requests that a restore has undone, also if the count of rollbacks has fallen.
- A retired sandbox build stays in the store for a snapshot of an actor that had not yet run, since a rewind needs it.

## Format 8, protocol v11

- A change of limits that arrives late undoes no later one.
- Events that a webhook refuses hold up no others. A build's actor ends no list early. Actors expire while a node stops, and `"ttl": "never"` holds after a rebuild.
- `make vulncheck` fails if it has checked nothing.
- A timer whose cancellation has been saved is not called after a crash.
- A request that waits behind a snapshot, a fork, a pause or a resume is no longer passed by a later one from another router.
- A request that waits for the registry holds up only its own actor's requests, and is held to its deadline.
- A held actor goes on taking requests while its checkpoint is committed.
- One slow read of the registry, or one copy of a log that hangs, no longer delays a takeover.
- Active actors go before a storm's while actors take turns in RAM too.
- A call that the node has reset keeps an actor of an older sandbox build awake for up to 2 minutes, so that it can read its answer.
- A node repairs unsaved pages that its disk has damaged.
- A running E2B sandbox that only waited counts no rollback in a crash.
- A command does nothing after its timeout, even if its actor was waiting for RAM or a worker.
- OpenSSL is seeded again after every wake from a checkpoint.
- Many threads that leak at once lose only their process.
- A run of the code interpreter that a pause, a fork or a rollback has broken off is interrupted.
- A large answer arrives whole though its guest closes with the request unread.
- A restored actor goes cold again, and wakes without the bucket until then.
- A backup no longer hides `actor.crashed` from webhooks.
- A store of two zones saves again once a lost zone is replaced and its servers are retired.
- A store server can be retired while the cold bucket is away, unless an actor has packs in both tiers.
- Volumes lose their holes although deletions trickle on.
- What a rebuild has missed of the catalog is never pruned. Repair erases an old wrapping of the key only once the new one has three copies. `torpor store check` counts no copy of an actor's pack that lacks its tag.
- The answer after a fork names no older checkpoint than the fork did.
- An export or a log that is cut ends in a reset over HTTP/1.0.
- A busy actor on a node with no log no longer starves its own deletion. A slow call of one timer no longer holds up the actor's others.
- A crash no longer loses a timer that a concurrent guest set during a cut. A request that was open at a snapshot is `in_part`, and in `lost`, after a rewind there.
- Concurrent requests keep their order on the oldest sandbox build too.
- A server that has stalled skips the TLS handshakes that its clients have given up.
- A followed command no longer blocks on its output in a fork, or after a rewind or a rollback.
- On a full store, a request that waits behind a pause, a fork or a snapshot is told the cause.
- On store servers, room is kept for a small save once it has waited 15 s.
- A rotten row in a store server's index no longer raises `TorporPackLost`.
- A look at the cluster no longer makes a node wait for a dead store. Errors name the store when that is what they waited for, and `status` prints `unknown` for a count that it lacks.
- `actor import` goes round a dead router. `nohup ssh` outlasts its terminal. `torpor up` replaces an earlier run that has no process left.
- A repeat that waits in vain for a checkpoint is refused at its deadline. `actor cp` can be repeated over a read-only folder.
- A request to an actor that a node holds no longer reads the registry, however long the actor was idle.

## Format 7, protocol v10

- A rotten bit in a store server's index, a member's database or a backup's key costs nothing. One in a pack costs a growth or a backup only what it touches. No pack has all its copies on one machine of several.
- A repeat of a reboot, a rewind or an upload does nothing twice.
- Concurrent requests reach the guest in order, and the response that began last decides a timer or a hold. A reboot keeps the timers whose calls it cuts.
- A crash counts as a rollback if it undid a store to a mapped file or a hole. Syncs on FUSE count, terminals lose no output, and mapped files in an overlay work.
- `cp` gives whole files while a program replaces them. A forwarded connection passes half-closes on. A `Session` names every undone answer.
- Backups, prunes, restores and exports harm neither each other nor files that Torpor did not make.
- A deleted tenant's token makes nothing, and an answer cannot quote either of a header's two secrets. `unused_for` lists no actor that has unsaved work.
- Builds follow Docker and E2B in variables, stages, modes, symlinks, groups and start commands.

## Format 6, protocol v9

- The secrets of `actor:ID`, and a snapshot called ID, no longer pass to the next actor of that id. `secret list --owner deleted` finds the old ones, and `--owner actor:ID/LIFE` deletes them.
- A guest cannot tell which files another tenant has read, unless an admin has shared the template with `--pages`.
- A guest is not saved once its command or its server has begun to exit. An actor on an older sandbox build gets all of this fix at its next reboot.
- On full store servers, the room that deletions free is kept for the large save that has waited longest.
- A cancelled timer stays cancelled when a call of it fails.
- A wake no longer repeats the edges of an `epoll` that was in flight on a socket.
- A rebuild finds a store server that has moved twice, the first time while no node ran.
- A large cluster recovers by itself from an overload, or from the death of the catalog's writer.

## Format 5, protocol v8

- Bytes that a guest has been sent, and has not read, survive a move, a drain and a drop.
- The secure generators of OpenSSL, Node and Python differ in forks, in warm clones and after a rollback.
- A proxy's answer in front of a bucket is never taken for a missing or damaged pack. An error advises a reboot only if the memory is lost.
- Repair and `torpor store check` work on what format 3 stored.
- `cp` keeps hard links, FIFOs and exact times. An image's `PATH`, `HOME` and volumes hold.
- A deleted actor's packs leave the nodes' caches.
