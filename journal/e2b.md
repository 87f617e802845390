# Serving E2B's SDK, which has no request ids and never retries

2027-01-04. Status: in use, but [e2b-running](e2b-running.md) has replaced all that it says of when a sandbox may sleep.

E2B's SDK has to work unchanged, but it has no request ids, never repeats a command, and keeps a stream open for every background server.
So the router makes the ids and resumes the streams for it, and the guest agent looks at a command's processes to decide whether the sandbox may sleep.
Of E2B's own tests, 178 of 188 passed. A command with a timeout keeps its worker, and a silent one that listens and has no timeout runs slowly.

    go test ./test/e2b

In this entry, "sandbox" is E2B's word for an actor. A *handle* is the SDK's object for a running command, terminal or watch, and it keeps a stream open.
A stream is *parked* when the router keeps it open for the client and lets the actor sleep. That has nothing to do with [a parked guest](parking.md).

## The problem

The SDK has to work unchanged, and we learnt what it wants by reading what it sends. It has no request ids, it never tries a command again,
and it expects a sandbox to stay in one place. It takes 429, 502, 503 and 504 on a command for a sandbox that is gone, and `not_found` for a missing file.
So the router does what a careful client would. It makes the ids, expects a count of rollbacks, resumes [the agent's streams](agent.md), and turns each outcome into the one error that the SDK reads rightly.

## When may a sandbox with an open handle sleep?

`commands.run('make')` and `commands.run('npm run dev', {background: true})` send the same bytes, and both keep their stream open. We weighed these rules by what they get wrong, and built only the last.

| rule | what it gets wrong |
|---|---|
| every open stream holds the worker | Each dev server and each terminal keeps a worker for ever |
| let the sandbox sleep after some seconds of silence | A quiet build, or `sleep 30`, stops half way, and nobody is left to wake it |
| a stream with a timeout is in the foreground | The default timeout is on both kinds of command, and long builds turn it off just as servers do |
| the node ends "passive" streams when it wants the worker | This makes the best use of workers, but it needs the same judgement, and a new state in the node |
| **the guest agent looks at the command's processes** | It puts to sleep a program that listens, or holds its stdin, and is silently waiting for its own timer |

The first version of that rule asked only whether the command listens. But `server & sleep 3; curl ...` is a common foreground command. So a `sleep` among the command's processes now counts as work, and so does a connection to the outside.
We thought that the remaining mistake costs time and not output, because the router wakes the sandbox briefly after 15 s, and then at doubling times.

A parked stream has to notice a keystroke that came through another router. Polling the actor's record each second would be 40,000 reads a second at our size, and make the first echo a second late.
So the router watches that one key in etcd. Two parked streams could wake each other for ever, since resuming a stream is a request too. So each parks only after the actor's count of requests has stood still for a while.

**The router must not resume a stream at once.** A forced move is a pause and then a wake, and a router that resumes in between would wake the actor where it was. So after a stream is broken off, the router waits until somebody else has woken the actor, or half a second has passed without a holder.

## Crashes between calls

After a crash, an open stream ends with `data_loss`. But a client that writes a file, and runs a command ten seconds later, has no stream open. We could have put the count of rollbacks in the metadata, where no program looks.
Instead the registry keeps the count that a client has been told of. Each call expects that count, so the first call after a rollback fails, once. A handle's error does not count as telling, since nobody may be waiting on it.

## Listing

The registry keeps each sandbox as a *workspace*. That is one key, and an entry in an index for each hyphen of its id and each pair of its metadata, newest first. The transaction that deletes the actor deletes them all.
These times are the best of five, with 300,000 workspaces and one registry member, on a swamped machine:

| a page of 100 workspaces | ms |
|---|---|
| found by reading all workspaces, as we would have without an index (one run) | 2,163 |
| the newest, or a tenant's | 6 |
| found by metadata, with 6 that match | 0.4 |
| the oldest | 19 |
| with a filter that has no index and matches nothing, until the call gives up and returns a short page | 182 |

etcd reads a whole range to give it backwards. A second index would double the keys, so the oldest are found by halving the span of time.

## Signed URLs name no sandbox

The SDK builds a signed URL from `E2B_SANDBOX_URL`, the path, and a hash that has the sandbox's access token in it. Nothing that a server returns reaches the URL in the clear. So the router has to try tokens until one fits.
Tokens are made from grants and never stored, so the router keeps the grants. A stranger can start such a search, so it is bounded, and only one runs at a time. Adding `&sandbox=ID` to the URL avoids the search.

## Other ports

At E2B anybody who knows a sandbox's id can reach its ports, and programs hand `getHost()` to a browser. Our ids are in logs and listings. To be public by default would let strangers wake actors; to ask for a header would break those programs.
But the SDK puts a domain of our choosing after the id, so we put a secret in that domain. It costs one more DNS label, which a wildcard certificate does not cover.

## A review by an outsider

We ran E2B's own JavaScript tests (of 2.45, without those that need the internet or a mock) with the package 2.51, on two nodes: 178 of 188 passed. One failure was ours, the symlink below. Three want what we refuse,
three compare the words of an error, two need DNS for `getHost`, and one expects a check that 2.51 leaves to the server. Then we wrote programs as an agent's author would. The machine had 32 cores, at a load of 10 to 580.

| what went wrong | why | now |
|---|---|---|
| **A rollback was hidden.** We wrote a file, started a background command, and crashed the guest. The next read gave the old file, with no error | A busy handle's error counted as telling, and the SDK keeps quiet about a handle that nobody waits for | The next call is always told. So a foreground command's caller is told twice, since the request does not say which kind of command it is |
| **A foreground command was put to sleep, and failed.** It listened on a port and waited 50 s for a timer, and got `TimeoutError` at 60 s. With a 25 s timer and an eviction at each sleep, it had not ended at 120 s | We had thought that this mistake costs only time. But a command has a timeout, and an evicted guest's timers stand still | A command that has a timeout held its sandbox until the client made another call, for 10 minutes at most. We reasoned that whoever starts a server goes on to use it. The last section replaces this rule |
| **Files were written under other names,** with `%22` for a quote. One that ended in a backslash was not written | The SDK gives no length, so the router parsed every upload itself, and did not undo the form's escapes | The router and the guest agent share one parser |
| 3,000 small files in one `write` took longer than the SDK's 60 s, at a load of about 500 | When the router parsed an upload, each file was a request to the actor | 200 files share one request |
| A command that was running at a fork stopped in the copy, and its timeout killed it | It waited a minute for a reader that had stayed with the source | The guest agent drops its streams when `Torpor-Actor` changes |
| With 100 silent commands, the guest agent took 1.4 cores, at a load of 580 | Each stream's keepalive read all of /proc | One reading serves all streams. It takes 0.11 cores, though that was on a quieter machine |
| `symlinkTarget` was relative | | It is absolute, as at E2B |

Nothing was lost, repeated or run twice in uploads, input, 45 floods at once, and rounds of calls on files and processes, with 3 to 18 forced moves each. Nor was anything in `cp` and `exec` under 18 moves.
24 sandboxes, each with a server and a terminal, shared 8 workers. Afterwards no router had a goroutine left in the code for E2B, and every worker was free.

These faults are left:

- A foreground command that listens, is silent, and has `timeoutMs: 0`, is still taken for a server, and runs slowly (see below). We thought of excepting ports that the kernel chose, but gVisor's begin at 16000.
- A server that has a timeout holds its worker until that timeout.
- We saw by reading that a router that dies in the middle of a `fork` can leave actors that are not sandboxes, and have no timeout.
- A pause that waits for a stream blocks the `Resume` that the stream needs after each MiB. So a large `cp` stands still for the pause's whole `Torpor-Wait`.

## A command that a client waits for must finish

This section is from 2027-01-05. To rerun: `go test ./test/e2b -run TestSDK/unharmed/sleep`.

**"Whoever starts a server goes on to use it" was true, and its converse was not.** We took any later call as a sign that nobody waited for a command.
But a coding agent polls a file while its tests run. A 55 s job that listened on a port was then parked, and failed with `TimeoutError` at 60 s.
The limit of 10 minutes had the same fault for longer jobs.

| rule for a command with a timeout | what it gets wrong |
|---|---|
| park it after a later call, but not after a call on files | A job beside a second command still fails. |
| park it only while much of its timeout is left | We cannot know how long the job needs. One of 55 minutes with a timeout of an hour fails. |
| **never park it** | A server with a long timeout holds a worker until then. That costs a worker, and never an answer. |

A command with no timeout cannot be treated so, because every dev server would keep its worker for ever. But when the router woke its sandbox at doubling times, a job
got about 4 s for each doubling of its age, so one of 55 s needed days. The router now wakes the sandbox of a parked command at least every 30 s.
The price is that a server with an open handle is awake for about an eighth of the time. Only an exact signal from the guest's kernel could do better.

**Six quick pauses ended a silent command.** The router gave up after five short responses with no message, to protect itself from a broken agent.
It also counted responses that a pause or a move had broken off. It now counts only those that the agent itself ended. The wait for a move paces the others,
and the router gives up on them only when the agent has not answered for five minutes.

## A signed URL after a rollback

Added on 2027-01-10. A URL counted as told once any client had been, and then served the older file with no error. The signature shows which client made it, so it now goes by that client.

To take the URL for the client itself would let a browser use up the program's notice. Never to count it as told would kill the URLs of a program that has ended.
So each client's URLs have a count of their own, beside the client's (`Workspace.Links`).
