# The narrower bugs, and what became of each

2027-01-09. Status: a record.

Earlier fixes and designs had left 33 narrower faults, mostly known only from reading. We tried most of the first 16 in tests of single packages, and only read about the other 17.
Three are now fixed, two had been fixed before, and one suspicion was too wide. Nine were reproduced and stay open, each with a marked test. One more of the 16 is a stated limit.

    sudo make test-known-bugs

Only KB-66 was tried beside a whole cluster. An id links to its entry, or to the entry that left it.

## Those that we tried

| id | what it is | reproduced? | what was tried, and what became of it |
|---|---|---|---|
| [DR-17](bugs/DR-17.md) | A fork of a partly cold actor holds a worker while it waits for the bucket. | Yes, the missing flag, on a real registry. | **Fixed,** and for the actors of a snapshot too. |
| [KB-65](bugs/KB-65.md) | The last two nodes can both be drained if their protocols differ. | Yes, in the router. | **Fixed,** if both routers have the fix. An earlier release cannot be changed. |
| [KB-66](bugs/KB-66.md) | A command for a copy's folder acts on the original, if one member listens in the copy. | Yes, with a test that held that member's locks. | **Fixed.** |
| [KE-20](bugs/KE-40.md) | A router reads the registry for a held actor that it has not served for 5 s. | Not tried. | **Fixed before,** as KE-40. |
| KD-34 | A store server cannot enrol in the middle of a rebuild. A change of the secret cannot be finished once a server has lost its folder. | Not tried. We read the code. | **Fixed before,** as [REG-8](bugs/REG-8.md) and [NEW-240](bugs/NEW-240.md). REG-8's test has a new server, and not one that has moved. Both enrol by one function. |
| [KD-36](bugs/KD-36.md) | Saves stop after an upgrade on a full store, which has no room for the new sandbox build. | No. A full folder took the build into its reserve. | **Too wide.** A store with no reserve refuses checkpoints as well. A bucket and store servers were not tried. |
| [KB-38](bugs/KB-38.md) | A prompt with no line end waits, on a host with egress headers. | Yes, in the proxy. | **No fix is possible** while no part of a key may reach the guest, since a stalled quote looks the same. A time limit had leaked a key. Whole JSON values, which wait if a secret has a bracket, were not tried. |
| [KD-31](bugs/KD-31.md) | The catalog stops if three of its five servers fail at once. | Yes, on real store servers. | **No fix is possible** with three copies, since those three may have the only ones. More copies need a new format. |
| [KB-63](bugs/KB-63.md) | A command's output is given up after 7 minutes without its client. | Yes, in the guest agent. | **No fix is possible** without another harm: a dead client's process would wait for ever, or fill the disk. The shorter limit after a pause is one that a pause is allowed. |
| [KB-61](bugs/KB-61.md) | A pause is refused while a slow guest that has closed its port is doubted. | The long doubt, yes. No pause was tried. | **No fix was built.** A shorter doubt saves dying guests. The case of very short timers needs a new sandbox build. |
| [KB-34](bugs/KB-34.md) | A pack with no sound copy holds up its servers' retirement. | Yes, on real store servers. | **It needs a feature,** with which an operator gives up one pack. Deleting the actor does that today. |
| [KD-32](bugs/KD-32.md) | A server with a dead disk is not abandoned. A lost manifest holds up every retirement. | The first, yes, on a real server. The second was not tried. | **It needs a feature:** a probe of the disk. An operator can retire the server, or delete the actor. |
| [KB-57](bugs/KB-57.md) | 256 timers that wait for workers delay all later ones. | Yes, on a real registry. | **It needs a feature:** a share for each token, and probably another order of the timers' keys. |
| [KB-28](bugs/KB-28.md) | A caller whose save has failed, and its parked callee, wait for each other. | The scheduler's half, yes. | **No fix was built.** One is probably possible. It changes the rules for cuts, and there was no time to try that under faults. |
| [KB-29](bugs/KB-29.md) | A node's waiting actors stand still while the save of a grown one hangs. | Yes, in the scheduler. | **No fix was built.** A time limit would let the node pass its bound. There was no time for a safer mend. |
| [KD-61](events.md) | Beyond 100,000, a webhook's oldest unsent events are dropped. | Not at that size. `TestRepeatedWritesCountATenantsActorOnce` demands the drop, with a bound of 2. | **It is a stated limit,** and the drops are counted. Some bound must stay while events are kept in the registry. To keep them elsewhere would be a feature. |

## Those that we only read about

Nothing was run or built for these. The third column gives what the earlier entries record.

| id | what it is | reproduced earlier? | why it stays |
|---|---|---|---|
| [KD-2](catalog-model.md) | An old registry passes its check if the holders of the catalog's end are old or silent. | Yes, with two old holders and one down: that is [KB-5](bugs/KB-5.md), which has a marked test. A model confirms the case of an interim segment. That of zones is only suspected. | No fix is possible while a cluster must start with one machine down, as KB-5 argues. To wait for the silent holders would give that promise up. |
| [KD-3](revisions.md) | If the store and the registry are put back together, only a client that sends a revision is told, and not always. | One gap was, and [ADM-2](bugs/ADM-2.md) closed it. | No fix is possible for a client that sends nothing, since all that the cluster knows has been put back. The gap of one heartbeat could be closed at a cost to each commit. That was not built. |
| [KD-11](keepers.md) | An id can run twice if a log is sealed by a member that was put back with its memory and a store disk that was put back too, while the others are silent. | No. | The seal cannot tell such holders from sound ones. It could wait for more of them, and actors would then wait whenever two store servers are down. That was not tried. |
| [KD-12](backups.md) | After a restore, later ids can run again. The count of rollbacks can fall, as after over 64 rebuilds of the original. | No. | No fix is possible for the ids, which no backup has. The count could be mended in part by a note of each restore. That was weighed and not built, since drills would use up the generations. |
| [KD-10](backups.md) | A slow `tar` of a running store loses a busy actor. | Yes, in two runs of two. | Torpor cannot know of such a copy, and must go on deleting garbage. To hold deletions for it would be a feature. `torpor backup` does that for its own copies. |
| [KB-11](bugs/NEW-730.md) | A bucket that lies in S3's own form is believed, which can roll an actor back. | Only a proxy's plain 404, which is fixed. | No fix is possible for a lie that is consistent, since it is just what a real loss looks like. To wait for ever, as [a cold read does](bugs/KD-30.md), would hang the actors of a real loss. That was not tried. |
| [KB-22](bugs/NEW-520.md) | An actor keeps the bugs of its old sandbox build until a reboot, and of its old guest agent until a rescue. | Yes, each on its old build. | Only the build that saved an actor's memory can restore it, and the guest agent is a part of that memory. To replace either in a living actor would be a feature. |
| [KB-24](bugs/NEW-151.md) | After a wake, a guest that watches very many files and has no descriptor left can get `EBADF`. | No. | It needs a new sandbox build. |
| [KB-25](bugs/NEW-521.md) | After a wake, an epoll can repeat an edge of pid 1's standard streams. | No. | It needs a new sandbox build. |
| [KB-64](bugs/NEW-156.md) | The buffers of a descriptor that is in flight count for nobody, so a bystander can be killed for them. | No. | It needs a new sandbox build. |
| [KB-39](../SECURITY.md#what-our-gvisor-lacks) | Our gVisor and our Go lack later security fixes. | No. Nobody has checked whether any flaw can be used. | It needs a new sandbox build, and releases that we could not get. |
| [KB-32](bugs/NEW-152.md) | A cluster can refuse new hosts, if they or its first host lack `cpuid_fault`. | No. We have no such host. | The refusal protects the guests' memory. A way to override it, and reboot them, would be a feature. |
| [KB-35](bugs/STO-5.md) | A stuck disk hangs the actors whose spilled pages or parked images are on it. | No. | Unsaved pages there have no other copy, so a time limit would lose work. The saved pages of a parked image could come from the store. There was no time to try that. |
| [KB-36](bugs/NEW-980.md) | A thawed registry member served no read for a minute. | Once, before a patch of etcd. Twelve thaws since took at most 1.3 s. | It is probably fixed. There was no time to prove that. |
| [KB-37](bugs/NEW-158.md) | A killed sandbox can stay in RAM while the store is away, once its template's mount has 16 MiB of records. | No. | There was no time. It takes about 4,000 files of more than four extents. A larger bound would only move it. |
| [KB-60](bugs/NEW-216.md) | A client with a slow handler holds up a router's other requests, for up to a second. Five tokens' [slow lists](bugs/NEW-171.md) can have a sixth's refused. | No. | There was no time. The first wait is what keeps requests in their order of arrival. |
| [KD-35](backups.md) | A backup of 2,000,000 large actors keeps a list of about 28 GB in RAM. One benchmark with a backup also ran out of time. | The list was only worked out. The benchmark did so once, before a backup's waits were bounded. | The list needs a feature: a backup that works in parts. There was no time to run the benchmark again. |
