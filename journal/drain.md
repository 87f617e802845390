# Draining a node, and restarting without failing a request

2027-01-04. Status: in use.

Stopping a node saved every actor, but it broke off slow requests and streams, and it ended holds.
Now a draining node lets requests finish, gives streams a deadline, moves holds to another node, and closes its port without resetting anyone.
A rolling restart now passes under requests and streams of 7 s. Failover when the registry's leader dies too fell from up to 7.16 s to at most 5.85 s.

    torpor verify rolling drain kill

## The problem

SIGTERM already saved every actor, and the `restart` scenario showed no rollback. But the promises allow a 502, and that
scenario's slowest request took 1.8 s. So we wrote a stricter check (`ErrGentle`), and stopped nodes under requests and streams of 7 s.
With the old way of stopping, the scenario `rolling` fails in three ways:

| where the slow work was | what its client got | why |
|---|---|---|
| a request, at an actor of the node | 502 after 5.0 s | requests had 5 s |
| a stream, at an actor of the node | broken off after 5.0 s | streams had 5 s |
| a stream that the node only routed | broken off after 6.1 s | the listener gave answers 1 s |

Reading the code showed two more faults. A hold (a guest's request to be kept awake) ended with the incarnation, so a guest in the middle of a build slept until somebody called it.
And routers kept choosing the stopping node, which turned them back each time.

## What an actor waits for

**A request that has not begun its response** is never broken off by a drain. The template limits its time already.

**A stream** may last an hour, so it gets a deadline. The question was what to do with other requests meanwhile.

1. Hold them, as a pause does. But a shell's output ends only after its input comes, as another request. Each such stream would run to the deadline, while its actor refused everything.
2. Deliver them up to the deadline. Then a request that came just before the deadline is broken off at once.
3. Deliver them while a stream is open, until 5 s before the deadline, and give each response 5 s from its start.

We built the third. No request is then held for more than 5 s and a save, which is within the default wait.

**A hold** could be waited for, ended, or moved. Waiting makes a drain as long as the longest job. Ending it is what we had.
So the node now releases the actor, and then resumes it elsewhere with the rest of the hold. That needs one new step in the registry, `hold`, which marks the actor as *unsaved*.
Until then only a request could set that mark, so a crash on the new node would have lost the hold's work without counting a rollback.
The hold is not in the registry. If the old node dies between the two steps, the actor sleeps until it is called, as after any crash.
If a client's pause lands between the two steps, the resume still follows it.

## Where a drain is remembered

A node that is drained for repairs will be rebooted, so the drain must last. A key in the registry would need one more watch on every node.
A file in the node's folder needs none: the node says `Draining` in the key of its lease, which routers watch already. They use that only to choose well.
The node itself turns attempts back, so nothing depends on how soon they hear. The cost is that a node which is down cannot be drained or undrained.

## Closing a port without resetting anyone

Closing a listener resets the connections in its queue, whose clients cannot tell whether they were served. With 32 clients in a loop,
a plain close did that in each of 10 runs. So the listener first drops new SYNs with a socket filter, serves its queue, and then closes. A client
that comes in those 200 ms loses a second, and is refused, which is always safe to retry. Clients that keep their connections are told
`Connection: close` for a second before. One that has been idle for longer, and sends just as we close, can still be reset, as with any HTTP/1.1 server.

## Knowing when to go on

An open port says little: a registry member listens before it votes. `GET /v1/members` has one node ask each process directly: a linearizable
read from every registry member, the open volumes of every store server, and the load of every node. That call costs nothing unless it is made.
The scenario restarts the next process as soon as that check passes. That takes about 0.7 s for a registry member, and 3 s for a store server, on a shared machine.

## What went wrong

- A node is done once its answer is in the router's buffers. If it then left, the router gave up on it after 250 ms, and broke off
  what a slow client had yet to read. No scenario has such a client. We found it by reading, and `TestAnAnswerOutlivesANodeThatLeavesInOrder` failed at once.
- When a whole cluster stops, its nodes would offer holds to each other, and give streams 30 s for nothing. A node that sees no other serving now stops in the old way.

## Failover, when the leader dies too

Failover had missed its target of 6.5 s now and then, nearly always when the registry's leader died with the node. A new leader gave every lease
its whole time again, so actors waited for the election and then for 5 s. Now followers listen to the heartbeats too, and a new leader counts the
silence that it has heard, up to a fifth of the lease. It counts none after an outage of more than half a lease. No lease ends sooner than its own time after its last beat.

The table has the time from the kill to the last waiting actor's answer, on idle virtual machines of 4 cores, each with a whole cluster under load:

| what died | before | after |
|---|---|---|
| a node alone | 4.82 to 5.76 s (20 deaths) | 4.61 to 5.63 s (15 deaths) |
| a node, the leader and a store server | 6.17 to 7.16 s; 15 of 40 missed the target | 5.08 to 5.85 s; none of 30 missed it |

The cost is that a live node has 4 s, not 5, to find the new leader. This does not explain the 8 s that we once saw on a machine at a load of 300.

An outsider read this change. A live node can now lose a lease that it would have kept, but only if it has been silent for its whole time, and for about four fifths of it since the election.
Its client tries the next member within 2 s, and dials again within 0.4. Members that have all just restarted cannot tell that there was an outage, so they too take off up to a fifth.

One of the eight runs never started, because a node found its port taken. That machine takes the ports of outgoing connections from another range than a
new network namespace does, and `torpor up --netns` had avoided only the machine's range. It now avoids both.
