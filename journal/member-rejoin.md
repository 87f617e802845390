# A registry member that has forgotten

2027-01-05. Status: in use.

A member with an old or empty disk must not vote. The other members detect such a disk by a counter, and the catalog in the store detects it when they are down.
If two members go on without writes that never reached the store, the third gives its log up when it returns, and reports the loss.
Restarting with one member lost still works, provided that the store can be read.

    go test ./internal/registry/server -run 'Spoilt|Expose|Outvote|Absent'
    go test ./test -run TestAnOldMemberAndALaggard
    go test ./test/faults -run 'Scenarios/(old-member|lost-registry)'

## The problem

The registry is etcd, whose protocol, Raft, trusts each member to remember what it has acknowledged. Say A and B hold a write that C missed.
If A dies and B comes back with an empty or old disk, B and C elect a leader, and the write is gone. For us that means that one fence is
given out twice, so that two nodes could both own an actor. In [our early experiments](early-experiments.md) a wiped member did rejoin
silently under its old id.

An empty disk is easy to see. An old disk looks perfectly good, and it must be recognized as old before its member votes.

## The options

We built only the last of these four.

1. **Always rejoin.** No restart is trusted. But removing a member takes a quorum, so all three could never restart at once. And each
   restart would copy the database: 10 s for 2,000,000 records.
2. **Compare logs with the leader.** An old log looks just like one that is behind. Only the leader of that moment knows
   what the member had acknowledged, only in RAM, and in the dangerous case it is dead.
3. **Inode numbers and birth times.** These catch `cp`, but not a snapshot of the volume, and they wrongly reject a folder that was simply
   moved to a new disk.
4. **Witnesses.** Each member raises a counter on its own disk, and then on the other members' disks, which are its witnesses. A crash
   cannot leave a member's own counter lower than its witnesses' copies, so a disk with a lower counter is old. Witnesses answer without
   raft, so all members can restart at once.

## Details that mattered

- The counter rises at each start, and a majority has it before raft runs. It also rises every 200 ms while the log grows, so that a copy of
  a running member is detected too.
- A member asks its witnesses before it raises its counter. Otherwise an old disk could catch up by being restarted.
- It waits 1.5 s for every witness, and then takes a majority. Waiting for all would close one more hole, but with one member dead, no other
  could restart.
- A member with no log needs every other member to confirm that it is new. So the very first start needs all three members.
- The old data is deleted only after a quorum of the others has removed the member.

We start etcd's server ourselves, not through its `embed` package, because the peer port must answer before raft does.

## Results

The test plays the case of A, B and C above with real processes, for an empty disk, one copied while stopped, and one copied while running.
Each time the registry refuses to serve until A is back, and the write survives. When the member with the bad disk was the leader, the
slowest request took 1.6 to 2.6 s on a busy machine: it is killed up to three times in that test. A rejoin also survives being killed at
nine different moments.

That last test showed a member taking 7 s to serve. etcd declares itself ready through one proposal, and waits 6.4 s if that is lost. We now
wait for a read instead.

## When the witness is down too

C stops. B's disk is copied. A and B go on, and then both stop. B returns on the copy, and C returns. To B and C this looks just like a
restart of the whole cluster in which A was lost, which must succeed. So no rule among the members can tell, and we need a witness outside.

1. **Wait for all three.** Then one lost member and a power cut together would stop the cluster for good.
2. **Nodes and store servers poll for the counters.** That is three more connections from each of 1,000 processes, and it is always a poll
   behind. The write that matters is the last one.
3. **Compare revisions at the client.** It is exact, but comes after the election, when A's copy is already outvoted.
4. **Each answer carries the log's term and index, and each call the highest that its client has seen.** Chosen. A write that anyone was
   told of is in the logs of a majority, so with A missing it must be in B's or C's. B and C read the ends of their logs, and wait if the
   write is in neither. Nodes keep calling while there is no quorum, so the members hear from them without asking. Store servers would add
   nothing, because they see no write that a node does not.

The price is that two members of three no longer start until some client calls. With real processes, a cluster of four nodes that was
killed whole and restarted without one member served after 2.7 s (one run, busy machine).

Our first version let B and C both go on as soon as A's port answered. The test then hung: the copy was too recent for the counters to
detect, and B and C elected each other while A was still opening its files. So the members that lack the entry now start one at a time. The
second version had that rule in one branch and not in the other, and the test lost its write once, when A came up between two questions.
There is now one rule, and it passed 96 runs.

The same index also detects that all three disks have been put back together, though only a client can notice that.

## When the power fails too

Option 4 above was not enough. After a power cut no node remembers what it saw. Each kept the point in a file, which was a second behind and
never synced. Worse, the members took any call at all as a witness's confirmation, even one from a command, a store server that was
enrolling, or a node with a new folder.

We reproduced it from outside, with `torpor up`. C is killed, B's disk is copied, a durable write is answered, and everything is killed. B
returns on the copy, with C and with nodes whose folders are new. The cluster served the actor without its durable write, and the count of
rollbacks was 0.

We built only the third of these options, and rejected the others by reasoning.

1. **Sync the node's file before each durable answer.** That is one more sync in each save, and the node with the right file may be the one
   that stays down.
2. **Have each member write to the store.** [The catalog](catalog.md), which is the store's copy of the registry, already does that with
   each segment of its log. Torpor already waits for it before it reports anything as saved.
3. **Use the catalog's newest segment as the witness.** Chosen. We removed the node's file, since the catalog is always further on. Members
   still use what a running node remembers, because it is exact. That can only show a disk to be old, and never show it to be current.

Both members and nodes read the store. Members alone would not do, since with `--store` they do not know where it is, and may have no
credentials. Nodes alone would not do, since a node with a new folder does not know the store servers. A member sends a random challenge
with its refusal, and a node answers it from a reading of the store that it begins afterwards. Without the challenge, a node that had been
cut off for an hour could vouch for a disk with what it had read at its start. A member asks at most ten clients a second, or a thousand
nodes would each list a thousand servers.

### The writes that the store had not heard of

The catalog is a moment behind the registry, so B and C can agree with it and still lack entries that A committed. In an idle cluster the
gap can be longer, and holds nothing of value. B and C then fill those places with other entries. When A returns, raft skips all that A has
committed, so A keeps the wrong entries and nothing notices. Meanwhile A's counters show that B's disk is old, so B stops. The registry is
then stuck. We weighed four cures:

1. **Always replace a member that the others started without.** It is simple. But a sound member that boots two seconds late would copy the
   whole database, and until it had, the loss of either other member would stop the registry for good.
2. **Use the counters.** B's counter goes on rising and passes what A saw, and a copy less than 0.2 s old never differed.
3. **Compare terms with the new leader.** B and C can elect a leader for a term that A and B had already used.
4. **Record where the log ended.** Chosen. Before they vote, B and C record the end of their best log, and hold back raft's messages to and
   from A. With sound disks that log has every committed entry, so A passes and carries on. If A has committed more, it joins afresh.

Our first design had A give way whenever it had committed more. That fails the first test that this entry describes. In that test C detects
B's old disk, and C alone records A's absence. A would give up the only good copy, and leave two members of three waiting to be readmitted.
So A gives way only once the others have elected a leader. If they cannot elect one, A's log stands.

A knows what was lost, since it is in A's log. It keeps the keys that were written, and once it serves again it raises the count of
rollbacks of each actor among them. That is late, but the alternative is to raise every actor's count whenever two members start without the
third, and that is the ordinary restart which must lose nothing.

The same reading of logs closed another hole. A copy less than 0.2 s old escapes the counters, so B and C could outvote A when A was up but
slow. Now members compare logs at every start that finds no quorum, and those that lack what another has committed do not all vote.

### How we checked it

All of this ran on a machine that was far overloaded, so we give no times.

| check | result |
|---|---|
| `torpor verify old-member`, 30 visits a second, the story played 6 times | no violation in 7,427 calls |
| `torpor verify lost-registry`, 30 visits a second, 4 rebuilds | no violation in 7,120 calls |
| `torpor verify lost-registry` with all four nodes killed, so that none brings the catalog up to date | no violation in 6,110 calls. We did not keep this form, because a rebuild may rightly forget the last ids, and the checker would object |
| a throwaway test of 255 random power cuts of three members: an old or a sound disk, a lagging member, the third killed or frozen for 0 to 4 s | no stuck registry, no loss of what the store had, and no sound member replaced. In 16 the third gave its log up |
| removing the record of absences, the comparison of committed entries, or the check that the others went on | each fails a test. The last failed none at first, so we wrote one |

One of the 255 power cuts ended with a member stopped. Its disk was too recent a copy for the counters to detect, and the leader had only
been frozen, so it remembered the entries that the member had forgotten. Raft then ends the process, and the member joins afresh at its next
start. That was known before, and docs/registry.md lists it.

### What we did not build

A store server does not enrol again by itself in a registry that does not list it. While a thousand servers came back one by one, a node
would see a list of three, find no catalog on them, and take the store for a new one. Nodes and members keep the whole list in their folders
instead. If the registry omits servers that a node knows, the node checks it against those servers too.

## When every member is old or lost

Recovery from that once took a backup and a search of the whole store. [catalog](catalog.md) says what replaced both, and why.
