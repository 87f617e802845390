# The 46 places where one page took back what another promised

2027-01-09. Status: a record.

A model that listed the promises of commit f4491082 found 46 places, T1 to T46, where a page limits or contradicts a promise. We read each against today's pages.
The aim was to make the stronger promise true. Where that needs a feature or speed work, would change the public API, or cannot be done, the limit now stands beside the promise.
This table rests on reading, but for T8's sync, which we lost in two of two crashes. An id links to its fix, or to the attempts if it is still among [the known issues](../docs/known-issues.md).

    sudo make test-known-bugs

| place | the promise | bugs | the limit that stays, and why |
|---|---|---|---|
| T1 | No actor resumes from an older checkpoint. | [ADM-2](bugs/ADM-2.md) | If every disk is put back, nothing in the cluster can know. `--accept-loss` is the operator's own choice. |
| T2 | Equal counts mean that nothing was lost. | [ADM-2](bugs/ADM-2.md), [ADM-3](bugs/ADM-3.md), [KD-17](bugs/KD-17.md) | After a put-back only the client knows better, so it must send a revision. A restore can still lower the count, in two cases. |
| T3 | Epochs only rise. | | A `GET` without the node's word says `stale`. A replay is the first answer, which the API demands. |
| T4 | `lost` lists every undone request. | [KD-18](bugs/KD-18.md) | It covers a request up to the start of its response. The count covers the rest. A backup cannot list what came after it. |
| T5 | The count is of crashes, reboots and rewinds. | [KD-17](bugs/KD-17.md) | A rebuild and a restore cannot know what was lost, so they count too. |
| T6 | E2B's clients are told of each rollback. | [KE-28](bugs/KE-28.md), [SDK-5](bugs/SDK-5.md) | The SDK sends nothing that tells two programs with one token apart. |
| T7 | A crash loses 10 s at most. | | No cut splits a serial request, and a full store takes no save. |
| T8 | A crash loses nothing that was synced. | [KE-8](bugs/KE-8.md), [KD-8](bugs/KD-8.md) | A sync that no output follows waits for the next checkpoint, since nobody has been told of it. Its loss counts a rollback. `--ignore-sync` is the template's own choice. |
| T9 | A pause holds all before it. | | Work that a crash has undone cannot be saved. The API says so, and `Torpor-Expect-Rollbacks` refuses such a pause. |
| T10 | What a pause holds stays. | [KB-1](bugs/KB-1.md) | A rewind, a reboot and a restore give it up because somebody asks. |
| T11 | No request takes effect twice. | | No backup has the ids that came after it. An import is a new actor. |
| T12 | An E2B call runs at most once. | | The SDK has no request ids, so a second call is a new one. |
| T13 | Requests keep their order of arrival. | [REC-9](bugs/REC-9.md), [NEW-230](bugs/NEW-230.md) | A node cannot wait for a router that it does not hear. |
| T14 | Requests run in order. | [KD-18](bugs/KD-18.md) | Concurrent ones run at once, as their name says. A restored guest may finish one that `lost` lists. |
| T15 | No output of a fenced incarnation gets out. | | Any network can delay what was sent in time. A restored copy is another cluster. |
| T16 | A request is held, and then gets a retryable error. | [REC-8](bugs/REC-8.md) | One that no waiting could help is refused at once. Clients rely on that. |
| T17 | It is refused within 1 s of its deadline. | [REC-4](bugs/REC-4.md), [NEW-690](bugs/NEW-690.md) | A router that does not run cannot answer. |
| T18 | An actor wakes intact on any worker. | [NEW-522](bugs/NEW-522.md) | Memory needs its sandbox build, which every node can fetch, and its processor's features. |
| T19 | Each copy draws its own random numbers. | [KD-39](bugs/KD-39.md) | Torpor cannot find every program's own generator. |
| T20 | A wake takes 500 ms at p99. | | The rest is speed work. The README's headline gives its sizes and the miss. |
| T21 | A drain or a stop rolls nothing back. | [KB-3](bugs/KB-3.md) | Besides that bug, `torpor up` kills a node that cannot reach the registry for 20 s of its stop. |
| T22 | A cluster survives one loss of each kind. | [KB-51](bugs/KB-51.md), [KB-26](bugs/KB-26.md) | After a greater loss, actors wait for their node's log, or an id could run twice. |
| T23 | Three copies are in different places. | [STR-3](bugs/STR-3.md), [STR-4](bugs/STR-4.md) | That takes three machines. |
| T24 | A restart has no downtime. | | Clients must retry. A lock between operators would be a feature. |
| T25 | A rebuild loses only unsaved work. | [RCD-4](bugs/RCD-4.md) | It takes expiries away, since one that is out of date would delete an actor early. |
| T26 | `--node-memory` bounds a node. | [KNO-1](bugs/KNO-1.md), [NEW-260](bugs/NEW-260.md) | The architecture page lists the ways past it. None of those was closed. |
| T27 | A backup is whole, and a prune keeps whole ones. | [KD-4](bugs/KD-4.md), [OPR-2](bugs/OPR-2.md) | It names an actor that could not be saved. Actors that share a pack share its damage. |
| T28 | A client hardly sees the cold tier. | [KD-5](bugs/KD-5.md), [KD-7](bugs/KD-7.md) | The bucket has the only copy, which is the tier's purpose. Wakes from it, and the next saves, are slower. |
| T29 | A refusal changes nothing. | [TEN-19](bugs/TEN-19.md) | The API lets a creation of many actors make some, and it is safe to repeat. |
| T30 | New limits are in force at once. | | To grow a mounted disk, or add processors to a running guest, would be a feature. |
| T31 | No timer is lost or late. | [HIS-2](bugs/HIS-2.md), [KD-55](bugs/KD-55.md), [NEW-132](bugs/NEW-132.md), [NEW-341](bugs/NEW-341.md) | A fork is a new actor, and has none. Nor has a snapshot from before format 8. |
| T32 | A hold keeps an actor awake. | [KD-53](bugs/KD-53.md), [KB-27](bugs/KB-27.md) | Under TLS a node cannot see where an answer ends. |
| T33 | An actor is deleted at its expiry. | | As for T25, a late deletion is safer than an early one. |
| T34 | A late attempt undoes nothing. | [REC-1](bugs/REC-1.md) | A call whose turn has come is already before the later ones. |
| T35 | An export moves an actor to any cluster. | | Its memory needs the same build and processor features. Secrets must not leave in a plain file. |
| T36 | A tenant's usage never falls. | [TEN-17](bugs/TEN-17.md) | A restore or a put-back takes it back with all else. |
| T37 | Quotas hold. | | A save is never refused for a quota, since that would lose work. More quotas would be features. |
| T38 | Events come at least once. | | A dead receiver must not fill the registry, so 100,000 wait at most. |
| T39 | A running sandbox makes progress. | [KB-27](bugs/KB-27.md), [NEW-21](bugs/NEW-21.md) | More work than fits in RAM must take turns. |
| T40 | E2B's programs work. | | Only the SDK for JavaScript has been tried. CORS would be a feature. |
| T41 | A handle loses no byte. | | The SDK cannot resume a stream, so a handle ends with its router. |
| T42 | A file appears only when it is whole. | [KB-18](bugs/KB-18.md) | Some files cannot be renamed over. The guest agent is one of its actor's files. |
| T43 | A build refuses what it lacks. | | It names the four instructions that have no effect, and ignores `--link`, which is about caching. |
| T44 | A guest cannot reach the cluster. | | An admin can allow any one host on purpose. |
| T45 | A guest cannot read a secret, or see another's data. | [KB-42](bugs/KB-42.md) | No filter can know every encoding. |
| T46 | A new secret ends every token. | | A change of the data key would be a feature. |
