# NEW-301. A node founds a second cluster on a registry that was emptied for a rebuild

## How it showed

The tester of the operator's tools found it, in three runs of three. Two of four machines, with two store servers each, were lost and set up afresh,
and the third member of the registry was emptied. A new machine's node served before anybody had run the rebuild. It answered 404 for real actors, and confirmed
durable writes. The rebuild then failed with "the store belongs to another cluster". Where the real catalog was further on, a rebuild worked
once the members had been emptied again, and the new cluster's writes were gone. That breaks promises 84, 188 and 189.

## Cause

A store server enrols only at its first start, so an emptied registry lists only the servers with empty folders. A node with an empty folder knows of no others.
It finds an empty store, and makes a second data key and a second catalog. The rebuild lists both catalogs as one.

## Fix

A store server that holds data announces itself to any registry on which no node has started (`registry/used_stores.go`). The server's own process becomes SeaweedFS,
so a child does that, and ends with it. A node that is about to propose a data key waits 2 s, and stops if a server that the registry omits has announced itself.
The announcement does not list the server, so one that was retired stays retired.

We weighed a required `torpor registry init`. It would also cover the remainder below, but every existing script for a first deployment would wait for ever.
And a script that sets up machines would run it on the replacements too.

### What no fix can prevent

Suppose that every server with data is down or cut off. Each process that runs then has an empty folder, the secret and its flags, and hears only from others like it.
That is exactly the state of a first deployment, which must found a cluster with no further step. So it founds one here too, and the writes that it confirms cannot be merged later.
The same goes if those servers come up only after the node's 2 s.

That cluster cannot harm the first. The first cluster's servers do not join it, and no pack is deleted because its owner is unknown.
The two catalogs use the same names, so they must not be mixed. A listing that meets two data keys on store servers therefore fails, and names each key's servers.
No rebuild, pruning, collection or start gets past that, even with `--force --accept-loss`, and repair leaves the catalog alone.
[registry.md](../../docs/recovery.md#a-second-cluster) has the three steps that bring the first cluster back.

## Test

    go test ./cmd/torpor -run TestNoClusterIsFoundedOnARegistryThatWaitsForItsRebuild
    go test ./internal/storage/store/repair -run TestTheObjectsOfTwoClustersAreNeitherListedNorMixed
    go test ./test/scripts -run 'TestNewMachinesFoundNoSecondCluster|TestASecondClusterDoesNotHarmTheFirst'

The first is the tester's. It now runs the servers' announcers, and asks for the right error and for untouched servers. The first two fail without the fix.
The last two use real processes, and end with a rebuild and a durable request to the first cluster's actor.

## Cost

A cluster on store servers takes 2 s longer at its very first start. Each store server has a second process, which has about 40 MiB resident, and reads one key every 10 s.
A cluster in which a server comes back with another cluster's key starts no node, changes no writer and collects nothing until that server is stopped.

## Review

Another helper tried it with real processes. The second process ended within 3 ms of its server, whether that was terminated, killed, or killed while it or the members were frozen.
Thirty kills during a server's start left none behind. It holds no lock and no port, so a server restarts beside a frozen one. A server also runs on if it is killed, but then announces nothing.
Beside a frozen server it misled nobody: `torpor ready` failed, and a node still refused to found a second cluster.
Nine first starts went on after the node, the servers, the members or all of them were killed, eight of them just as the proposal landed.
One whose servers then moved did not, which is [NEW-398](NEW-398.md). The case that no fix can prevent is now [NEW-395](NEW-395.md).

The changed test asserts more than before, but it gives the announcers a minute. `TestNewMachinesFoundNoSecondCluster` covers the real 2 s, and NEW-395's test is the old one with no announcers.
