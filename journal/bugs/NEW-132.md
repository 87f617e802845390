# NEW-132. A stop loses the timer of a very slow request

This bug is fixed. The part below that is called open, a stop of the whole cluster, was closed by [the second signal](../second-signal.md), which also replaced `followRelief`.

## How it showed

It is what [KNO-9](KNO-9.md) left, and the engineer who fixed that recorded it. A request's client went, and its guest had not begun the response 30 s after a stop's deadline.
The request was cut, and the guest was saved in the middle of it. A timer in its later answer is not set.
Since [NEW-195](NEW-195.md) that also happened to a client that still waited: after 35 s when the whole cluster stops, and otherwise after 10 minutes.

## Cause

The answer can come only on a connection, which no sleep keeps.

## Fix

While another node serves, a stop waits for every request to begin its response, whether or not its client is still there (`stop` in `internal/daemon/drain.go`).
A drain has always done so. The node's other actors have left by then, so the wait keeps no other actor waiting. A rolling restart therefore loses no timer.

When the whole cluster stops, the wait keeps every actor from being served, and the node cannot tell a slow guest from one that hangs. There are three ways to go on:

| option | result |
|---|---|
| Wait there too | We tried it, in `awaitedByShutdownLocked`, and undid it. It brings [NEW-195](NEW-195.md) back: `TestAStopEndsThoughAClientWaitsForAGuestThatHangs` does not end, and one guest could keep a cluster down for an hour |
| Roll the guest back | It loses acknowledged work, and an orderly stop must roll back no actor |
| Keep the connection through the checkpoint, and read the answer after the next start | This is the real fix, and we have not built it. The sentry and the node's network would have to restore one TCP connection, and the record would have to name the request |

A forced drain of every node before the stop waits for such a request.

## Test

    go test ./internal/daemon -run TestAStopLosesNoTimerWhileAnotherNodeServes
    go test ./internal/router -run TestAStopWaitsForARequestWhoseClientHasGone

## Cost

A guest that hangs in a request keeps its node from stopping until its template's `--max-busy`, which is an hour by default. It was 65 s, or 10 minutes if the client waited.
The log says so once a minute. A reboot or a deletion of the actor ends the wait.

## Review

A second engineer stopped one node of three, and killed another at the same moment. Two guests on the stopping node began their responses after 85 s, and the client of one had gone.
Both timers were set, the client that waited got its answer, and neither actor was rolled back. The systemd unit puts no limit on the stop.
By reading, the wait ends as soon as no other node serves, even for a moment, and the open part of this bug then applies. A timer's job that the stopping node had fired was cut, which is [NEW-375](NEW-375.md).

## A moment with no other node

We reproduced what that review had read, and fixed it. A stop now keeps looking for other nodes (`followRelief`), and cuts a serial request only once it has seen none for 30 s.
The first test has that case. If another node comes back in that time, a guest that hangs holds the stop up as in any rolling restart.

## Another look at the open part

Two more designs were weighed, and neither was built:

| design | why not |
|---|---|
| The sentry keeps what a restored guest writes on the severed connection, and the node takes the timers from that | A restore ends that connection, and a server that then drops its request writes nothing. To hide the end would leave a handler that waits for it hanging after the restart too |
| Roll back only if the last checkpoint has every earlier request | No answer is lost, but the request's work is, with its outbound calls already made. An orderly stop must roll back no actor |

## Review of the wait for other nodes

A third engineer signalled three real nodes at once, while three guests hung on one. The stop took 36 s.
When the other two were started again at once, the first kept waiting, as it does when it stops alone. A reboot, a deletion and `--max-busy` each ended one guest's wait, and the node then stopped.
So a restart of every node at once can now leave one down for as long as `--max-busy`, while the others serve.
