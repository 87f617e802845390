# Every change between formats 3 and 4

These were noted as they were made, between commits ecc1796 and 2e0e3233. The newest come first, and some replace older ones.

## Added

- Nodes add secrets to guests' HTTPS requests, so that a guest need not hold its API keys: `torpor secret set`, `--egress-header`, and E2B's `network.rules` and `Secret`.
  Every new template trusts the cluster's egress authority.
- `reboot` starts an actor's command afresh on the same files, and on the newest sandbox build. Operators can list and retire builds.
- `PATCH` and `PUT` give an actor its own memory, processors, disk and egress.
- `prefetch` brings an actor into RAM ahead of its request, with no worker.
- A sleeping actor can be compressed in RAM, or parked on the node's disk, before its sandbox is closed.
- The actors of a node share their template's unchanged files. `--share-templates=false` turns that off.
- `torpor registry rebuild` brings back a lost registry from the store alone. A single node does that by itself.
- `torpor secret change` changes the join secret.
- `torpor version`, and a check that nodes speak the same version of their protocol.
- `torpor bench agents` measures a real coding agent inside each actor.
- `torpor bench workspace` measures real tools on real projects. The old benchmark of that name is now `first-use`.

## Changed

- **The protocol between nodes is now v7, so this upgrade cannot roll.**
- `torpor verify` convicts a late delivery by the guest's clock, whatever `Server-Timing` says. It judges the order of requests that are 100 ms apart, and fails a run whose faults had to be arranged.
- A segment or snapshot that a frozen node puts after the registry has been put back stays out of the catalog. The catalog has objects of kind 10.
- The deletion of an actor frees the packs of a save that was under way at a rebuild.
- The first node to start waits while store servers on two machines are down, unless `torpor node --without` names them.
- `torpor secret change --dir` finishes an interrupted change though a store server has lost its folder.
- A reboot and a `PATCH` are accepted though the actor's queue is full, and guests that are slow to answer their timers delay no other timers.
- A request with a large body, or with `Expect: 100-continue`, keeps its place in the order at a router that is frozen.
- A hold is kept in the actor's record while the actor changes nodes. It outlasts a move that is refused and the death of a draining node, and a pause always ends it.
- An E2B sandbox that is `running` goes on with its work while no call is open, and its clocks and timers run. `--e2b-background=false` turns that off.
  The guest agent no longer guesses whether its processes are idle, and ignores the header `Agent-Idle`.
- An actor whose tasks are all blocked holds no worker, even in the middle of a request. Its `state` is then `waiting`.
  Actors that compute take turns in time slices.
- The overview, the dashboard and `torpor status` count waiting actors apart from sleeping ones. Actors that want a worker are now shown as "in line".
- A sandbox that passes on a slow stream uses a quarter less processor time.
- A `connect` that has had no answer carries on after a wake, and is no longer reset.
- A node confirms the chunks of all its streams together, at a pace that the registry sets, so streams cannot swamp the registry.
  Uploads from a guest are read while earlier bytes are confirmed, and are about five times as fast with the registry 2 ms away.
- When RAM is short, a waiting actor is lowered with its connections kept. Its timers may then fire 5 to 10 s late.
- An outbound connection that is in use is a hold. A drain, a move and a shutdown wait for the call to end, and the actor goes on at its new node.
- A guest that runs out of memory loses its largest process, as on Linux, and is not rolled back.
- A guest's monotonic clock stands still in every tier of sleep, except in a running E2B sandbox.
- An actor whose save is overdue takes no more requests. The error, `torpor ready` and an alert name the cause.
- On a node with more busy actors than workers, a model's streamed answer reaches the guest in batches of 400 ms.
- In the benchmarks, a hold computes and no longer sleeps. Reports say how many processors the cluster kept busy.
- When a node's process dies, other nodes take over its actors at once, and do not wait for its lease to run out.
- A store server reads only the range that a wake asks for, and no longer the whole pack.
- A page fault that goes to another machine also fetches the frames around its own, so a wake away from its packs makes fewer round trips.
- Watched files reopen lazily after a wake, and working sets are matched to the request.
- A request that follows a `prefetch` no longer takes a fault for each page, and a Node.js guest loads less when it wakes from `disk`.
- A node of more than 16 GiB leaves more of `--node-memory` to its guests.
- Short tools such as `git status` and `gcc` run faster in an actor that is awake.

## Fixed

- A node's guests have a least share of the processors, so that busy servers cannot starve them (NEW-421).
- The reboot of an E2B pause never follows the `connect` that ends the pause (NEW-615).
- A removal whose answer is lost does not run twice (NEW-616).
- A sandbox goes on at once after a pause that a `connect` has overtaken (NEW-617).
- A request that a retrying client has given up no longer runs in an actor that the same client has created since (part of NEW-645).
- A node's guests have a least share of the processors, so that busy servers cannot starve them (NEW-421). The nodes of `torpor up` divide it between them (NEW-665).
- Input for a command that has closed its stdin is refused (NEW-646).
- A fork or a snapshot has no process that a timeout with `keepMemory: false` was to end (NEW-647).
- E2B's `connect` ends a pause that a node with a fast clock has begun (NEW-648).
- `torpor secret change --dir` works in a folder that has moved (NEW-650).
- A store server is listed by its IP address, also if `--host` is a name (NEW-620).
- An E2B pause that reports a crash leaves the sandbox running (NEW-613).
- An upload through an egress header goes on after the server has accepted it (NEW-612).
- E2B's snapshots and forks get 504, and not 429, if they may have been made (NEW-611).
- `torpor actor cp` refuses to copy a folder through a symlink (NEW-610).
- A checkpoint never holds an answer without the work behind it, so no repeat gets such an answer after a crash (NEW-601).
- A pause or a drain spares an answer that has ended during a cut (NEW-680).
- A pause, a resume or a move that may have reached its node gets `unconfirmed`, and not `not_delivered` (NEW-600).
- `torpor store retire` always has the other servers prove that they have every head (NEW-590).
- A timer that was put off or cancelled does not fire because that save was slow (NEW-462). Two drains at once leave a node serving (NEW-482).
- A drain asks again before it counts on a node that is slow to answer (NEW-545).
- A request that may have run gets `unconfirmed`, and not 404, if its actor is deleted while the router tries again (NEW-460).
- Forks and snapshots honour `Torpor-Series`, and a `Retrying` client repeats them (NEW-461).
- A request whose body ends after an E2B pause gets 502, and does not wake the sandbox (NEW-473).
- An E2B pause that gets 409 keeps the saved memory (NEW-479). An egress header no longer changes a request's path (NEW-476).
- `torpor actor cp ID:~ FOLDER` makes `FOLDER/home`, and replaces none of that folder's own files (NEW-475).
- A job that a terminal leaves behind no longer blocks (NEW-474), an empty POST has its length (NEW-477), and `exec` works under `nohup` (NEW-478).
- A terminal treats Ctrl-C, Ctrl-D and Ctrl-U as Linux does, also while input is unread (NEW-470 to NEW-472). A background job cannot read it (NEW-550). This is a new sandbox build.
- A guest's refusal reaches its client whole, though the guest hangs up with the request's body unread (NEW-512).
- A guest that reads slowly gets the whole of a request that it has already answered (NEW-402), and stays awake while it reads a download (NEW-511).
- A store server is not removed for a retirement that was cancelled and begun again (NEW-515), and its enrolment leaves its retirement alone (NEW-516).
- A header of the runtime's that is spelt with a dot is dropped (NEW-513). `torpor actor call` exits with 4 on `already_ran` (NEW-514).
- A save that must borrow room on a full store no longer fails because a read takes over a second.
- A first start that was interrupted goes on after a store server has been retired or replaced.
- `torpor env`, `store check`, `store retire` and `registry rebuild` refuse the `--dir` of a copy that does not run, where they used to act on the original.
- A guest's timer waits for the end of its E2B sandbox's pause (NEW-342). Timers that a crash has undone no longer count towards its limits (NEW-411).
- An actor's timers that are due together no longer fire 250 ms apart (NEW-341).
- A pause, a resume or a reboot that its client has given up cannot undo a later call (NEW-401). A resume that gets 412 wakes nothing (NEW-510).
- A late snapshot of a cluster no longer hides from a rebuild what its copy confirmed on the same `--store`. The catalog has objects of kind 11.
- A node on a copy of its `--store` stops if that lacks the packs of a checkpoint that has just been committed, and the original is still accepted.
- A node that has served on store servers refuses an emptied registry and a second cluster, even if every server with data is down, and whatever the secret. Nor is a cluster founded on a registry that such a node has refused, or beside a store server that has kept an earlier cluster's list. A new cluster needs empty folders (NEW-395).
- `torpor up` rebuilds its registry though its folder has moved and two members have lost their disks (NEW-355).
- A rebuild that is given an old list of store servers finds the newer ones, and does not wait for those that have been retired since the registry was copied.
  Every store server keeps the list for that, in `volumes/0.servers` (NEW-350, NEW-356).
- A rebuild from copies of the store servers, on other addresses, writes to none of the originals, and lists none of them (NEW-480).
  It lists a server that has moved at its new address, even if the catalog never heard of that (NEW-483).
- A rebuild of an old registry tells store servers apart though one has taken another's address (NEW-575). It takes hosts' names in `--servers` (NEW-578).
- `torpor store retire` asks for proof if the server is filling (NEW-576). `torpor store check` begins again if the list of servers changes under it (NEW-577).
- A store server with an empty folder refuses the name of one that runs (NEW-481).
- Repair never writes a copy that may be forged over a damaged one (NEW-450).
- `torpor up` in a copy of a running cluster's folder no longer stops the original.
- A node founds no second cluster on an emptied registry while a store server that holds data runs. `torpor store` has a second, small process for that.
- A first start that was interrupted can go on after a store server has changed its address.
  If store servers hold the data of two clusters, nodes and rebuilds name them, and leave both catalogs alone.
- The end of a terminal's shell sends SIGHUP to the program in its foreground, as on Linux (NEW-343).
- A wake no longer makes an edge-triggered `epoll` report its ready descriptors again (NEW-261, NEW-551).
- A recursive watch keeps track of its folders through renames that race (NEW-403).
- An upload to a new path appears only when it is whole, and no upload keeps the end of an earlier try (NEW-520).
- Of two copies of a cluster's `--store`, or of its registry, only one confirms anything, even if the store was full or both start together.
- The deletion of a sandbox that has been awake at many rebuilds no longer fails other writes to the registry.
- `torpor store retire --cancel` cannot list a server again that has just been removed, and two retirements at once cannot leave too few.
- A node that was frozen or cut off through a retirement no longer commits packs that only retired store servers have.
- A timer's job goes on when the node that fired the timer stops or dies.
- A guest that often breaks answers off is saved on time.
- A resume no longer names an older checkpoint than a fork or a `GET` just before it.
- An outage of the store no longer makes a response's timers be refused. A timer that is cancelled no longer counts among an actor's 64 names.
- A guest with 64 timers can still move them after a crash in a response that swapped one for another.
- After a rebuild, an actor or a template that is deleted while a store server is down gives its room back.
- Repair erases a wrapping of the data key that an old disk brings back from before a change of the secret, and no longer spreads it.
- `torpor ready` fails until the copies that were on a replaced store disk have been made again. `/v1/members` lists such a server as `filling`.
  That holds too if the empty server has the lost one's address and a new name, or if a server comes back on an older copy of its disk.
- A lost store server can be retired after another has been given its address. `torpor ready` fails until then.
- `torpor store check` counts the copies of the catalog and the data key. It passes a large actor that saves often, and reads a failed template only once.
- A new store server enrols again if the registry is lost before the catalog has its enrolment.
- The command line warns of a rollback that undid only the end of a command.
- An actor's timeline shows a rollback for writes that the registry has forgotten, so the command line warns of it.
- A failed save no longer shortens the list of answers that can be replayed.
- `torpor store retire --cancel` keeps its server, even during the proof of the retirement.
- The answer to a timer's call may last as long as any other, and delays no other timer.
- A guest that closes its side of an upgraded connection still gets the client's later bytes.
- A client cannot forge the runtime's headers for a WSGI server by spelling them with underscores.
- A guest that answers before it reads still gets the whole body. A request that is cut short ends in a reset.
- A call that a retrying client has given up can no longer arrive late and undo a later one: see `Torpor-Series`.
- A download that begins during an upload gets all of the new file.
- An upload that waits for another of the same file keeps none of the other's bytes.
- An E2B handle whose reader is behind does not wake its sandbox after a pause, even if the client of an earlier pause has hung up.
- A cluster's node refuses a fresh copy of the shared `--store`, and a copy of an idle cluster refuses a `--store` that the original still uses.
- The answer to a timer's call may begin as late and last as long as any other. Up to 64 open answers delay no other timer.
- A deletion that a retrying client has given up cannot delete the next actor of that id.
- An HTTP/1.0 guest gets a reset if the answer to a call with an egress header is broken off.
- A recursive watch reports a file that a rename has replaced in a new folder.
- A recursive watch misses no change in a folder that has just been renamed.
- The client of an upgraded connection gets a reset if its router dies.
- E2B's `files.list` of a small folder outlasts pauses and moves, as that of a large one does.
- A download is broken off if an upload overwrites its file, and no longer mixes the two.
- E2B's pause ends a handle with much output that goes through another router.
- The Go client and `torpor actor exec` follow a quiet command through any number of pauses and moves.
- `torpor build retire --reboot` spares an actor that has left the build since it was listed.
- A guest that opened a file just as its node died could keep running with no node.
- On a machine so busy that a sandbox's kernel got no processor, a child's fast leak crashed the whole guest. Each thread now waits for that kernel after 10 ms.
- A sandbox that was killed as it opened one of its template's files kept its RAM for as long as the store was away.
- A save made an `execve` or a very long read on a FUSE server in the guest send its requests again, so a slow one never ended.
- A node's stop could lose the timer in a slow response. While other nodes serve, it now waits for every request to begin its response, as a drain does.
- A request that was pipelined behind a slow one could be delivered after a later request to the same actor. It now gets `not_delivered`.
- A guest whose server had died could be saved as it exited, if it was short of processor time. Only the time in which it computes, or has nothing to do, now counts as living on.
- A move, a drain or a shutdown could make a guest that was short of processor time repeat an outbound call. They now wait until it has closed the connection, or has blocked.
- A server that stalled in the middle of quoting a secret gave the guest its first part. The bytes that could begin a key now wait until more come, or the answer ends.
- A router with a slow clock could accept a revoked token that had expired. Revocations are now kept for good.
- Before Linux 6.10, a sentry that was taken over could make a thread of the node wait for good.
- One token's flood of lists could have others' lists refused, an E2B stream held more than it was charged, and a guest could be refused lookups while others used up the node's budget for connections.
- A waiting actor that had been lowered could come back without room, and take its node past `--node-memory`. It now waits for room, as a wake does.
- Actors that grew could fill their machine, and get an innocent actor killed. Past `--node-memory` they are now stopped, and take turns in RAM.
- A guest with a sparse heap could get its node killed.
- A node confirmed changes in a store that had been put back under it. It now notices at its next segment.
- On a bucket, a lone node and a copy of it could both confirm changes. The later one now ends the other, and each start puts a snapshot. A node that has crashed starts though its bucket refuses puts.
- A node that had been frozen or cut off could answer a request that a registry on old disks had forgotten. It now stops.
- An old registry could hide behind two store servers that were down. Two servers now confirm a change only in a cluster of three or four servers, and not on one of two machines alone.
- After every node had stalled, a slow store or registry could make them roll back each other's actors.
- The death of a proxy between two nodes ended a live node's lease. A node of an older format no longer joins a newer cluster.
- An actor whose sandbox refused 300 saves, or whose save needed damaged stored data, was crashed. It now keeps its work, and its requests are held until it is saved, rebooted or deleted.
- An actor of a snapshot or a warm template accepted a limit on memory that was too low for its `/dev/shm`.
- A guest whose server had died between two requests could be saved just before it exited, and then crashed at every wake. A guest whose port has closed is now watched for 5 s first.
- A node that was told to stop gave up its unsaved work after two minutes on a full or absent store. It now waits until every actor is saved, and so do `torpor up` and the systemd unit.
  It also waits 35 s for a request that has not begun its response. While other nodes serve, it waits up to 10 minutes for that, or for an outbound call.
- Repair pieces a pack together when all its copies are damaged, and lets no forged copy displace a true one. A store server trusts no row whose sync failed.
- A bucket that refuses puts for want of space is reported as full. Two changes of the secret that overlap cannot lose the data key.
- A guest could tell that it had been saved from a wait to open a FIFO, a call to a slow FUSE server, a watched file, or a connection that iptables had redirected.
- `waitpid` could fail with `EINTR` for its own child.
- On a FUSE server in the guest, a save could make `execve` fail with `EINTR`, or an open with `O_EXCL` find its own file.
- Leaked hard links in `/dev/shm`, semaphores and messages crashed a guest, and a leak of pipes could get a bystander killed.
- A host that cannot hide its processor's features joined any cluster. It now joins only one whose nodes all have them.
  It also waits at least 35 s for a request that has not begun its response, and up to 10 minutes for an outbound call.
- `torpor up` lost the unsaved work of a node that was cut off when it stopped. It now mends its processes' links first.
- An old registry could pass a node's check while the two store servers that had the end of the catalog were down. With two of four servers down, a node now waits to start.
- An idle node that started again after a copy of its folder had used its store lost what the copy had confirmed. It now rebuilds its registry.
- A request's id could run twice after a rebuild or an old disk. Every answer now waits until the store's catalog has its id, so none is given while the store is wholly away.
- A member of the registry could panic when the others removed it while it ran. It now joins afresh.
- Each pack ends with a tag under the data key, so repair replaces a forged copy of a pack or of the catalog, and `torpor store check` does not count a forged pack.
- One member of the registry with an old disk could stop all three for good, or end with a panic. It now joins afresh.
- A registry that is full refuses creations, and still takes deletions. It used to refuse every write for good.
- A fork that is too large for the registry gets `too_large`. It used to wedge its source and that worker.
- One node whose clock was days fast could erase revocations. Expired tokens are now forgotten only when two machines agree.
- A repeated write to the registry could undo the retirement of a build, or bring back a deleted secret.
- Deleting a template while it was being renewed could delete the new one from under its actors.
- `torpor up` did not start on members' folders that had been copied one after another.
- No node could start after the loss of one machine that ran three store servers.
- A rebuild that had failed for lack of store servers kept new ones from joining.
- What a client sends on an upgraded connection just before it closes reaches the guest. Such a connection that is cut short is reset.
- A failed answer with no length is broken off even if its guest is preempted, or if an HTTP/1.0 client's router dies.
- A pause or a fork whose save is stuck is answered, and a pause that gets `not_delivered` never takes effect.
- An answer that has waited a minute for the registry gets `unconfirmed`, and is kept for a repeat.
- A router passes on only the first 6,000 characters of the error that ends an E2B stream, so a hostile guest cannot make it hold megabytes that it does not count.
- A repeated `PATCH` grows the disk.
- A tenant, a guest or a stranger could fill a node with lists, small JSON, single bytes, headers, outbound connections or unfinished handshakes. Each is now charged or bounded.
  An admin's unread answers are charged too, and a lone node refuses to add actors when its registry no longer fits in RAM.
- A symlink has its target's type, `..` after one names the right file, and `PATH` in `envs` holds for a command or a terminal (CLI-18).
- `exec`, `shell` and `cp` warn of a rollback, refuse text that is not UTF-8, and get `~`, the files of `/proc` and half a line on a terminal right (CLI-19).
- A move loses no output and no exit status of a command whose client is slow, or cannot resume it for some minutes, however many commands there are (CLI-5, NEW-160).
- A handle outlasts a resume during a save, and a refusal after a long sleep. A download outlasts moves before its first byte (CLI-3, CLI-7, NEW-72).
- `exec`, `shell` and `cp` go round a router that freezes while they run (CLI-11).
- No process of a guest can end its guest agent with `SIGKILL`, or stop it (CLI-9).
- A router that dies in an E2B `fork` leaves no actors without a timeout (NEW-161).
- A command's end waits for the filters of its output, such as `tee`, and says if a child has kept its output open (CLI-16).
- A download outlasts a move even if its file grows or is replaced, or its next request is refused. So does a large `files.list` (CLI-6).
- A registry that was put back could have a node overwrite newer packs. Their names now have a random part. Checkpoints are in format 4, and format 3 is still read.
- A template has exactly what it was made from: `--copy` finds a folder behind a symlink, an image's user keeps its other groups, and attributes keep names with `%` or `=`.
  A snapshot of a rescued actor keeps the template's command.
- **Only an admin, or the secrets' owner, can create an actor of a template that has egress headers.** Other tokens could spend its secrets, and now get 403.
- An E2B timeout with `keepMemory: false` could end a sandbox's processes early, after a wrong clock or an outage.
- While two of four store servers were down, the catalog's retries filled the disks of the others.
- A rebuild of the registry set the service clock back, so an E2B sandbox could outlive its timeout by days.
- A node could adopt an old registry while the store was away, or answer from one after a freeze. It now waits until it has checked the registry against the store.
- A node that had been cut off from its store, and replaced, could confirm writes that were lost, and delete its replacement's packs.
- A node started on an old copy of its store. It now refuses, and `torpor registry rebuild --accept-loss` is the way to use that copy.
- A node harmed a store, or a `--dir`, that was mounted after its start, and confirmed writes into a bare mount point. It now holds both open,
  replaces nothing in a folder or a bucket, and stops if it meets another store or another writer. A copy of a lone node refuses a store that is in use.
- Two first starts on one store could leave the cluster that served unable to start again.
- The only secret that opened a store could be lost to a power cut, or to `torpor secret change` on a copy of the store.
  Two changes that crossed could erase the data key, and a frozen node could undo a change.
- On a single node, the room that deletions free on a full store goes to the save that has waited longest.
- A cluster's node that was started without `--join` served an empty cluster. A node's folder now refuses the other form.
- A kill or a power cut in the registry's first start left a cluster that never started.
- A call to a bucket had no time limit.
- Busy actors no longer keep a wake out of RAM for good. They take turns, and are lowered meanwhile.
- A guest that has stopped listening shares its worker, and a slow client no longer keeps a sleeping actor in RAM.
- A reboot no longer answers `"started": true` for a command that never listens.
- A process that forked after a wake, as Redis does to save, could be killed or crash its actor. So could one whose memory was in more pieces than `vm.max_map_count`.
- A signal that came due during a sleep or a save did not interrupt the call that waited for it, or went to another thread than the main one.
- An actor with thousands of processes could not be woken, because its restore was taken to have hung.
- A sleep could change the size of a file after a failed write, cut `recvmsg`, `sendfile` and the like short, repeat a slow FUSE call, lose a deleted folder's attributes, or break a timerfd in flight.
- A child's use of memory could get pid 1 killed. Inotify queues, Unix sockets, System V segments and attributes in `/dev/shm` now have limits.
- A memory limit that an actor's `/dev/shm` does not allow is refused, and a guest that cannot run under its limit is given no request.
- A rescue could not start on a full disk.
- E2B's `idempotencyKey` is refused, and no longer ignored (CLI-17).
- Of two calls that ask for a snapshot of one name, only the one that made it gets 201 (LIF-3).
- E2B's `streamInput` delivers its input as it comes, and all of it (CLI-14).
- Input whose answer was lost is sent again, and taken once, so a command never gets its input with a hole (CLI-10).
- A move no longer throws away the unread output of many running commands (CLI-5).
- `torpor actor cp` no longer replaces a device, a FIFO or a named symlink, and a file that it replaces keeps its mode (CLI-8).
- E2B's API refuses a timeout of `Infinity`, which it took for five minutes (CLI-12).
- An upload replaces a file only when it is whole, and two that overlap do not mix (CLI-15).
- A node that found its registry old or replaced went on saving and collecting, and could destroy actors. It now stops at once, and no pack is deleted until the store has shown the registry to be current.
- A durable answer that has ended holds all the work up to its end, also if the guest sent its header first.
- A guest whose server has died in a request is not saved while it exits, so it resumes from its last sound checkpoint.
- A pause or a move no longer cuts a response whose header has yet to go out.
- Work is saved every `--checkpoint-every` also while a model's answer streams in. It could wait for a minute.
- A guest can no longer read its secret by smuggling a request, or from an answer that quotes it (SEC-3). To a host that has egress headers, a request with a body now ends its connection, and answers are not compressed.
- No guest can redirect its caller to either API, with two `Location` headers or from an E2B sandbox's port (SEC-2). Nor can it redirect an API key to another host (NEW-13).
- A stranger with forged signed URLs can no longer fill a node's memory (SEC-1).
- Every client of an E2B sandbox is told of a rollback, even if the crash broke a download off (CLI-2, CHK-4, D14).
- E2B's `pause` with `keepMemory: false` always saves, and clients that connect at once reboot a sandbox only once (LIF-1, CLI-13).
- Changes that were confirmed while the store was away could be undone by a rebuild or an old disk. They now get 504 `unconfirmed` until the store has them.
- A rebuild could lose the end of the catalog without a word, if a store server was down or the newest snapshot was damaged. It now refuses.
  `torpor registry rebuild --without` names a server that is lost for good.
- While one store server's disk was stuck, a node could not check the registry against the store.
- A store server's vacuum could lose packs if it met an error of the disk, and dropped damaged packs that could still be read. One flipped bit could kill a server.
- A store that was full of replaced pages stayed full for good, even after deletions. One large save could also use up three servers, and leave the room of a fourth useless.
- A read could call a pack missing or damaged when its servers only could not tell.
- `torpor store retire` could remove a server that had the last copy of a pack, and hung if two servers were gone or the server's disk had failed. It has a new flag, `--accept-loss`.
- A stuck disk under a node's cache hung its saves, and one under a store server slowed reads more and more.
- A move that a client asked for dropped the actor's `Torpor-Keep-Awake` hold.
- A node could pass `--node-memory` with the page cache of its direct reads, and with fetched bytes that waited for a slow disk cache.
- A small node could pass `--node-memory` while it saved several large actors at once.
- An actor with a network namespace of its own could not be woken.
- A registry that came back from an old disk could silently undo a durable write, and delete packs that were in use.
- A cluster whose store was full could not recover by deleting actors.
- A download through E2B's SDK could be broken off by two moves in quick succession.
- A restart could end a repeating timer for good.
- A fast clock or a long outage could delete E2B sandboxes.
- Repair could count a copy whose write had failed.
- Refusals came late on a node that was starved of processor time.
- `torpor up` could not restart in a folder that had been given `--deny-egress`.

## Removed

- Backups of the registry, and their restore. The store's catalog replaces them.
