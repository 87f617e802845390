# What a client has seen: revisions, and counts of rollbacks

2027-01-08. Status: in use.

Three faults had one shape: only the client knew that something had changed. A late request ran in the next actor of its id, a cluster that was put back lost work unseen,
and a rollback stopped no plain client. Now a client sends back a revision from its last answer, and the count of rollbacks that it saw.
No request needs a further read of the registry. A new client's first request takes one more round trip.

    go test ./test/front -run 'Revision|TestALateRequest|TestAClientIsStopped|TestEachRetryingClient'

## A late request

[NEW-645](bugs/NEW-645.md) has the fault. A request must not run in an actor that was created after it was sent.

| option | why not |
|---|---|
| A series for each request, as other calls have | It adds a read to every request, and each lost answer has all the token's requests refused once. |
| The client's own count of attempts, kept in the record (built first) | Two clients' counts cannot be compared, so it missed other clients and forks. |
| The actor's uid in each request | The client must read it first, for each actor, and give up whenever the actor is made anew. A `Session` wants just that, and now does so. |
| A revision of the registry (chosen) | |

etcd keeps the revision at which each key was created, so the record needs no new field, and the records of older commits are covered. A router compares that with the request's,
in the record that it has anyway, cached or not. An answer has the highest revision that its router has seen, which costs no call.
A revision of an earlier generation counts as older than every actor, since a rebuild writes all the keys anew.

The plan was that every answer has a revision. Only the answers to requests with one do. A client that has none sends `0`, and the refusal brings it one.
So other clients' answers stay as they were, a replayed answer has its first headers, and a browser at a guest's port learns nothing of the cluster.
That refusal comes before the request waits for its turn, or two commands that were both held could change places.
A body that is large, or cannot be read twice, asks `GET /v1/revision` first.

## A cluster that is put back

The plan was to refuse a client whose revision is above the registry's. Two things are wrong with that.

- **It forgets.** Heartbeats and the service clock raise the revision several times a second. A cluster that went back ten minutes would pass the client's number in about ten.
- **It cries wolf.** A registry may lose its last writes with no harm, if the catalog had none of them, since nothing was reported.

So a revision also names the start of its router, by a random number, and how far the catalog had come. Each start of a node ends that node's last one, in the registry.
No cluster is put back without new starts. So the client's start is either unknown, or has ended before the client's revision, and both stay true for good.
A router reads a start once, and remembers it while it is its node's latest.

A first draft had one hole and one false alarm, both found by reading:

- A refusal that came before the check, such as a 400, carried the new revision. The client would have dropped its evidence. Such an answer now has none.
- A process whose name another has taken goes on as a router, and would have claimed revisions beyond the end of its start. It now claims none beyond its last heartbeat.

What is left: a client that sends no revision is not told. A copy of a running cluster may lack what was stored up to a heartbeat before the client's last answer, unseen.
If a node is not started again after the copy is put back, its clients are told only until the revision has passed theirs. Nor is anybody told if the processes are put back with their memory.

## Rollbacks

A `Retrying` client keeps each actor's count, and sends it as `Torpor-Expect-Rollbacks`. One call is refused, and the next goes through.
To stop it until it accepts, as a `Session` is, would leave every program that has no such code stopped for good.

A command of the command line is a new process. It keeps the count in a file for each session of processes, so that each terminal or service is warned once.
One file for each user would again warn only the first. It warns and does not refuse, since a command's status is its guest's: `--expect-rollbacks` refuses.

**Programs that share one E2B access token cannot be told apart,** so no fix is possible for them. Their requests have the same headers, and the SDK keeps no cookie and sends back nothing of an answer.
Connections do not help: one program opens several, and a proxy mixes those of many. To refuse the token for good would end every `Sandbox` object at each crash.
The SDK itself never shares one. Each `Sandbox.connect` gets its own, and each is told.

## Cost

Each start of a node leaves a key of about 20 bytes for good. A retrying client keeps the counts of 100,000 actors, in an estimated 15 MB, and is not stopped by the rollback of one that it has forgotten.
A Go program of an older version sends `Torpor-Attempt`, which no longer protects its late requests. Nothing here was timed.
