# The command line

Commands had been added one subject at a time. Using them all as a newcomer showed no retries, three kinds of progress,
errors that gave advice for HTTP, and one exit status for everything. [docs/cli.md](../docs/cli.md) has the result.
The options below were weighed and not built, and the one time is from a busy 32-core machine.

**Finding a local cluster.** A `TORPOR_DIR` needs rules against a stale `TORPOR_URL`, does nothing for curl or the Go client, and needs root
for each command. A default folder would act as admin unasked. `eval "$(sudo torpor env --dir D)"` has none of these faults.

**How long to retry.** `Retrying` goes on until its context ends, but a deadline would also cut off a guest that takes an hour. So the client got
`KeepTrying`, which is asked only between tries. That leaves a router that accepts and never answers, which looks like a slow guest, so the command also probes `/healthz`.
`exec` has retries of its own. Nested in ours, they would multiply, so it waits for a worker under `--wait`, and then gets a client that goes round once.

**A rollback between two commands.** A `Session` remembers the count, and a command remembers nothing. A file of counts would be wrong on a second machine, and
a warning whenever the count is above zero would never stop. The first request after a loss has the seq that follows the lost range, so that one warns.
Another client may be that first one, which is why there is `--expect-rollbacks` too.

**Completing one of 2,000,000 ids.** The list is sorted, so `after` can stand for a prefix, and the API needed nothing new. One page is not enough, though. With `user-0` to `user-1199`
and `usual`, the first page for `u` has `user-` in common, and the shell would type that. So we also ask for the first id beyond the common stem, until there is none:
at most one call for each character. A Tab took 49 ms among 30,000 actors. It was not tried with more.

**What went wrong.** With retries on, an upload whose tar was truncated would have been reported as "it is not known whether the call had its effect", since
the client saw only a request that broke. The command now keeps the reader's own error. Likewise `torpor ready --wait` would have given up at the first connection that a restart broke.
