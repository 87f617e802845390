# A registry member that has forgotten

## The problem

Raft trusts a member to remember. Say A and B hold a write that C missed. If A dies and B comes back with an
empty or old disk, B and C elect a leader, and the write is gone. For us that is a fence given out twice.
In our early experiments a wiped member did rejoin silently under its old id.

An empty disk is easy to see. An old one is a perfectly good disk, and it must be exposed before its member votes.

## The options

We built only the last.

1. **Always rejoin.** No restart is trusted. But removing a member takes a quorum, so all three could never restart at once. And each restart would copy the database: 10 s for 2,000,000 records.
2. **Compare logs with the leader.** An old log looks just like one that is behind. Only the leader of that moment knows
   what the member had acknowledged, only in RAM, and in the dangerous case it is dead.
3. **Inode numbers and birth times.** These catch `cp`, but not a snapshot of the volume, and they condemn an honest move to a new disk.
4. **Witnesses.** Each member raises a counter on its own disk, and then on the others'. No crash leaves a disk behind its
   witnesses, so one that is behind is old. They answer without raft, so everyone can restart at once.

## Details that mattered

- The counter rises at each start, and a majority has it before raft runs. It also rises every 200 ms while the log moves, for a copy of a running member.
- A member asks before it raises its counter. Otherwise an old disk could catch up by being restarted.
- It waits 1.5 s for every witness, and then takes a majority. Waiting for all would close one more hole, but with one member dead, no other could restart.
- A member with no log needs everyone's word that it is new. So the very first start needs all three.
- The old data is deleted only after a quorum of the others has removed the member.

We start etcd's server ourselves, not through its `embed` package, because the peer port must answer before raft does.

## Results

The test plays the story above with real processes, for an empty disk, one copied while stopped, and one copied while running.
Each time the registry refuses to serve until A is back, and the write survives. When the spoilt member was the leader, the slowest request
took 1.6 to 2.6 s on a busy machine: it is killed up to three times in that test. A rejoin also survives being killed at nine different moments.

That last test showed a member taking 7 s to serve. etcd declares itself ready through one proposal, and waits 6.4 s if that is lost. We now wait for a read instead.

## When the witness is down too

C stops. B's disk is copied. A and B go on, and then both stop. B returns on the copy, and C returns. To those two this is just a
restart of the whole cluster in which A was lost, which must succeed. So no rule among the members can tell, and we need a witness outside.

1. **Wait for all three.** Then one lost member and a power cut stop the cluster for good.
2. **Nodes and store servers poll for the counters.** That is three more connections from each of 1,000 processes, and it is always a poll behind.
   The write that matters is the last one.
3. **Compare revisions at the client.** It is exact, but comes after the election, when A's copy is already outvoted.
4. **Each answer carries the log's term and index, and each call the highest that its client has seen.** Chosen. A write that anyone was told of
   is in the logs of a majority, so with A missing it must be in B's or C's. They read the ends of their logs, and wait if it is in neither.
   Nodes keep calling while there is no quorum, so their word arrives by itself. Store servers would add nothing: they see no write that a node does not.

The price is that two members of three no longer start until some client calls. With real processes, a cluster of four nodes that was
killed whole and restarted without one member served after 2.7 s (one run, busy machine).

Our first version let both go on as soon as A's port answered. The test then hung: the copy was too young for the counters, and B and C
elected each other while A was still opening its files. So the members that lack the entry now start one at a time. The second version
had that rule in one branch and not in the other, and the test lost its write once, when A came up between two questions. There is now one rule, and it passed 96 runs.

The same index catches all three disks put back together, though only at the client. docs/registry.md lists what is left.

## Restoring a backup

A restore is an old disk on purpose, so it must not reuse a number. Adding a large constant fails the second
time that one backup is restored. Nothing survives to count restores, except time: counters leap to the clock in microseconds.
The count of rollbacks leaps too, since one more than the backup's may equal what a client last saw.

We write records, not etcd's snapshot file, because each must be rewritten anyway. Revisions then start again, and an old
node's could match by chance. So every transaction is also conditional on a random identity, which a restore changes.

### Actors that ran after the backup

A restore used to put each actor back at the backup's checkpoint. In a test, a small actor then lost two completed pauses, and a request's id ran twice.
One that had rewritten its data could not be read at all, since the collector had taken the old packs. Its newest checkpoint was in the store all along.

1. **Keep the packs that a backup names.** The registry would have to know of each backup, the store would grow with them, and the actor would still go back.
2. **Write each head to the store too.** That is one more synced write in every save, for a day that may never come.
3. **Search the store at the restore.** Chosen. It needs no change to the format, and costs nothing until then. Packs are numbered in order, and a
   manifest is the last frame of its pack. Nothing says where that frame starts, but its tag fits only one offset. The ledger then says which requests the checkpoint holds, so `lost` is exact.

What the store cannot say is whether a checkpoint was committed, or what a new actor was called. docs/registry.md has the consequences.
