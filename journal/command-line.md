# The command line

2027-01-04. Status: in use.

The commands had been added one subject at a time, and they did not behave alike.
Now they retry by themselves, warn of a rollback, and complete ids. `torpor env` points a shell at a local cluster.
Completing an id took 49 ms among 30,000 actors, and has not been tried with more.

    go test ./cmd/torpor -run 'CallsSurviveAndSayWhatWasLost|Completion|AFrozenRouterHangsNothing'

## The problem

We used all the commands as a newcomer would. They had no retries, three ways of showing progress,
errors that gave advice for HTTP, and one exit status for everything. [docs/cli.md](../docs/cli.md) describes the result.
The options that lost were weighed and not built. The one time that this entry gives is from a busy 32-core machine.

## The choices

**Finding a local cluster.** A variable `TORPOR_DIR` would need rules against a stale `TORPOR_URL`, would do nothing for curl or the Go client, and would need root
for each command. A default folder would make commands act as the admin unasked. `eval "$(sudo torpor env --dir D)"` has none of these faults.

**How long to retry.** The Go client's `Retrying` goes on until its context ends. But a deadline on that context would also cut off a guest that takes an hour. So the client got
`KeepTrying`, which is asked only between tries. That leaves a router that accepts and never answers, which looks like a slow guest. So the command also probes `/healthz`.
`exec` has retries of its own, and nested in the command's retries they would multiply. So `exec` first waits for a worker under `--wait`, and then gets a client that tries each router once.

**A rollback between two commands.** The Go client's `Session` remembers an actor's count of rollbacks, but a command remembers nothing. A file of counts would be wrong on a second machine, and
a warning whenever the count is above zero would never stop. The first request after a loss has the seq that follows the lost range, so the command that sent that request warns.
Another client may send that first request, which is why there is `--expect-rollbacks` too.

**Completing one of 2,000,000 ids.** The list of actors is sorted, so its parameter `after` can stand for a prefix, and the API needed nothing new. One page is not enough, though. With the actors `user-0` to `user-1199`
and `usual`, all ids on the first page for `u` begin with `user-`, and the shell would type that. So the command also asks for the first id beyond the common stem, until there is none.
That is at most one call for each character. A Tab took 49 ms among 30,000 actors. We did not try it with more.

## What went wrong

With retries on, an upload whose tar was truncated would have been reported as "it is not known whether the call had its effect", since
the client saw only a request that broke. The command now keeps the reader's own error. Likewise `torpor ready --wait` would have given up at the first connection that a restart broke.
