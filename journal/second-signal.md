# A stop gives up no work until a second signal

2027-01-10. Status: in use.

A stop rolled back an actor that could not be saved, and cut slow requests, after about 30 s.
Now it names the actors that it waits for, and gives up only at a second signal. The price is that a script must send one if a guest hangs.

    go test ./internal/daemon -run TestAStopGivesUpNoWorkByItself

## The problem

A stop rolled back an actor whose saves were refused after 30 s ([KB-3](bugs/KB-3.md)). A stop of the whole cluster cut a request after 35 s, and lost its timers ([NEW-132](bugs/NEW-132.md)).
Both limits came from [NEW-195](bugs/NEW-195.md), where one hung guest kept a stop from ending. We had argued that any end of the wait loses the same work. That missed who chooses: an operator who is told the actor's name can reboot it, and keep its files.

## The options

| option | result |
|---|---|
| Keep the limits | The node destroys work that a reboot would have kept in part, and nobody is asked. |
| Wait without limit | NEW-195. Only SIGKILL is left, and that also rolls back a guest that merely hangs. |
| Wait, name the actor, and take a second signal as the order to give up | Chosen. Nothing is timed, so there are no figures. |

## What the first design missed

- It dropped a second signal that came within 10 s. A script that sends both at once would have hung. Such a signal now waits for the 10 s.
- `torpor up` repeated SIGTERM to its nodes every second, since a process loses a signal at `exec`. Each repeat would have been a second signal. Sending it once fails too, if an operator has already signalled that node, or a service manager signals every process.
  So `torpor up` uses SIGUSR1 and SIGUSR2, which can be repeated. A node of another build, left by an earlier run, gets one SIGTERM as well.
- `sudo` and `timeout` pass on a signal that the process group has had too. The same signal within 50 ms is taken for that echo. The 50 ms are a judgement.
- It had the second signal do only what a stop used to do, which never ended the wait for a full store. It now gives up any actor whose saves fail after 15 s more, and the rest after 2 minutes. A save that is merely slow is not given up at once, because the signal is usually meant for another actor.

## What stays

`torpor up` at first still killed a node by itself if the registry had lost its quorum, or the node's link could not be mended. [That could lose work](order-and-stops-review.md), so it too needs the second signal now.
A concurrent request may be a long poll, and is still cut. The cluster of a test or a benchmark gives itself the second signal after 40 s.

A drain now gives an outbound call the same 10 minutes as SIGTERM. It gave 30 s, so the careful way to stop a node was the harsher one.
