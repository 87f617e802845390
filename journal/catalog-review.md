# A second reading of the catalog

2027-01-05. Status: a record of a review. Its fixes are in use.

Someone who wrote none of it looked for ways to break [the catalog](catalog.md), the rebuild, [the check for old registry members](member-rejoin.md), the data key and the service clock.
Five suspicions were proved with a test, and mended. The worst lost a durable write in silence, when the registry's members were put back to old disks under running nodes.
The rest stopped the catalog or locked an operator out. All times here are from an overloaded machine.

    go test ./internal/catalog ./internal/registry -run 'GivesWay|LongBacklog|ByItsHistory|MarkThatHasFallen'
    go test ./test -run 'RunningNodesRefuse|HaveMoved|CannotBegin'

The catalog is the store's copy of the registry, and one node at a time is its *writer*. The *mark* is the registry's revision up to which the catalog has every change.
A *claim* is the number that the registry gives out for the catalog's next object. "I" is the reviewer.

## What was proved

**1. Members that were put back to old copies of their disks, under running nodes, lost a durable write, with `Torpor-Rollbacks: 0`.** A node compared the registry with the store only when it started.
Afterwards it relied on seeing the raft index fall. One durable write adds about as many entries as a restart of the members does, so the index did not fall.
All three nodes carried on, the one that had confirmed the write among them. Every test so far had killed the nodes, or had made 300 writes first.

- Each transaction now requires the mark to be as high as its client has seen it. That stops every node that has heard from the registry since the disks were copied.
- A node that has heard nothing since then may take over as the writer, so each new writer checks the registry against the store again. Its listing of the store skips a silent server as soon as a put would.
- The calls that such a node serves make claims, so the counter of claims alone proves nothing. Each claim has a random id, and the check looks for the last segment's id in the registry's history.

My first fix gave the new writer's check 0.3 s, and compared only a claim's number and revision. Two nodes got past it in the first run. Either the check ran out of time, or the two
histories had given out the same number at the same revision. I did not find out which, and closed both.

I considered having the node that notices also change the registry's identity, to stop the others at once. A false alarm would then cost a rebuild, so I left it.
So a node that has seen nothing since the copy can still give ordinary answers from the old registry for some seconds. [registry.md](../docs/protocol.md) says so.

**2. After a long outage of the store, a new writer did not catch up.** etcd sends a watch that is behind 1,000 revisions every 100 ms. For each thousand it reads
all the rest of its history, and takes no write meanwhile. The writer changes about every 30 s in an outage, and each new one began again from the mark.

| revisions behind | before | now |
|---|---|---|
| 20,000 | 2.6 s | unchanged |
| 300,000 | not done after 160 s | 0.13 s, by a snapshot of a small registry |

**3. A writer that was cut off from the store stayed the writer for good.** A put to silent servers fails after 0.3 s, and the writer showed itself alive at each try.
If it did lose the role, it was the first to take it back, since its own callers were waiting. Now a writer does not show itself alive after a failure, and a node whose put was refused lets the others go first.

**4. A rebuild was impossible if the store's servers had moved.** With an empty registry, a server at a new address refused to start, and told the operator to empty its folder.
With an old registry the server started, but the rebuild replaced its address with the one in the catalog, and stopped half done. Now a server may enrol in a registry
on which no node has started, and a rebuild keeps the servers that have enrolled since the last claim.

**5. A change of secret that could not start a store server left a cluster that refused to start.** Only a start gives a server a new port, or enrols an empty one.
The new secret is now made once the servers run.

## What held

- I killed or froze the writer's node, a member and a store server at once, twelve times, and restarted each by its `argv`. Every PUT, durable answer, pause and DELETE succeeded.
  The first call took 0.4 to 1.9 s before these fixes, and 0.9 to 1.8 s in twelve more rounds with them. There was no other load on the cluster.
- `torpor up` came back from `kill -9` of everything, eight times, with no rollback.
- With two of four store servers dead or frozen, nodes started in under 6 s, a DELETE was answered at once, and a durable answer came 0.3 s after the servers returned.
- With the fixes, each scenario of `torpor verify outage old-member lost-registry cut-each full-cluster` passed, in one run each.
- I only read these, and found nothing: overlapping segments, two snapshots at once, deleted objects that come back, the collector's waits, replays of durable answers,
  the retry of a timer's interrupted call, the service clock, and repair's sync before it deletes a surplus copy.

## What I suspect, and did not prove or mend

- If every copy of the newest snapshot is damaged, no segment follows it, and an old disk has brought back an earlier snapshot, a rebuild uses that one and says nothing.
- A listing counts a server with an empty disk as one that has answered. With two others down as well, it can miss the last segments.
- If a change of secret fails after it has begun, and a store server then loses its folder, `DIR/secret.new` must be dealt with by hand.
- A store server that has moved cannot enrol while a rebuild is half done.
- After an outage of some minutes, a dead writer is replaced only after up to 30 s.
- `TestAClusterIsRebuiltByOneCommand` failed once, after its rebuild had worked: `torpor store check` could not connect to the registry in 15 s. The machine's load was 140,
  and the tests beside it took 13 to 26 s longer than usual, so I suspect a stall of the shared disk. To connect is a write, which gets 2 s at each try. I did not prove that.

## The tests that others changed

| test | verdict |
|---|---|
| `sleep.test.mjs`, "keeps a command that listens awake" | As strict. The old one required a sandbox to sleep after another call, which was the defect. The new one requires both to stay awake, and a third that starts later and has no timeout to sleep, so it cannot pass because nothing sleeps |
| `sealedForms` | As strict. Only the source of the key changed, and its caller still fails if it finds no bytes |
| `distrust/secrets_test.go` | Stricter. It still looks for every key from the secret, and now for the data key and each key from that |
| The backup's tests in `registry`, `collect`, `front` and `cmd/torpor` | As strict. Each keeps its assertions, and those of `front` and `cmd/torpor` now also require a token and an actor's name to survive |
| `TestARestoreRefusesABadFileOrClock`, deleted | Replaced by `TestADamagedCatalogIsRefusedAndChangesNothing` and `TestAnObjectOpensUnderNoOtherNameAndWithNoBitChanged`, which are stricter. No clock is involved now |
| `TestABackupThatRacesWithForks`, deleted | Replaced by `TestASnapshotIsExactThoughTheRegistryChangesMeanwhile` and `TestTheCatalogEqualsAFullDump`, which compare every key |
| `TestARestoreTakesWhatTheStoreHolds` and package `salvage`'s test, deleted | The search of packs is gone. `confirmed.holds` checks what it was for, and `TestARebuildKeepsOnlyTheStoreServersThatMayExist` checks the servers |
| `TestAForkThatItsBackupMissedKeepsWhatItBorrowed` | Narrower, and rightly so: a fork that the catalog lacks was never reported |
| `TestClientsExposeADiskThatNoMemberCan` | Stricter. Its two successors also require all three members to hold the same keys |
| `TestAClientRefusesARegistryThatWasPutBack`, and the deleted test of a rotten witness file | Narrower. The half about a client that restarts went with that file, and `TestAClusterIsRebuiltByOneCommand` covers it. A registry that is put back together with its store is no longer noticed by a node that restarts, and registry.md says so. The half that is left makes 300 writes, which hid finding 1, so `TestRunningNodesRefuseMembersThatWerePutBack` makes one |
| `TestManyActors` | As strict. It counts the same records another way |
