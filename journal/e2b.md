# E2B's SDK: a client that names no request, and hangs up on nothing

**The problem.** The SDK has to work unchanged, and we learnt what it wants by reading what it sends. It has no request ids, it never tries a command again,
and it expects a sandbox to stay in one place. It takes 429, 502, 503 and 504 on a command for a sandbox that is gone, and `not_found` for a missing file.
So the router plays the careful client: it makes the ids, expects a count of rollbacks, resumes [the agent's streams](agent.md), and turns each outcome into the one error that the SDK reads rightly.

## When may a sandbox with an open handle sleep?

`commands.run('make')` and `commands.run('npm run dev', {background: true})` are the same bytes on the wire, and both keep their stream open. We weighed these by what they get wrong, and built only the last.

| rule | what it gets wrong |
|---|---|
| every open stream holds the worker | each dev server and each terminal keeps one for ever |
| let go after some seconds of silence | a quiet build, or `sleep 30`, stops half way, and nobody is left to wake it |
| a stream with a timeout is in the foreground | the default timeout is on both kinds, and long builds turn it off just as servers do |
| the node cuts "passive" streams when it wants the worker | the best use of workers, but it needs the same judgement, and a new state in the node |
| **the agent looks at the processes** | a program that listens, or holds its stdin, and is silently waiting for its own timer |

The first version of that asked only whether the command listens. `server & sleep 3; curl ...` is a common foreground command, so a `sleep` in the session now counts as work, and so does a connection to the outside.
The mistake that is left costs time and not output: the router looks in after 15 s, and then at doubling times.

A parked stream has to notice a keystroke that came through another router. Polling the record each second would be 40,000 reads a second at our size, and make the first echo a second late.
So it watches that one key in etcd. Two parked streams could wake each other for ever, since to resume is a request too. Each parks only after the actor's count of requests has stood still for a while.

**To resume at once is wrong.** A forced move is a pause and then a wake, and a router that resumes in between would wake the actor where it was. So after a cut it waits until somebody else has woken the actor, or half a second has passed without a holder.

## Crashes between calls

An open stream ends with `data_loss`. But a client that writes a file, and runs a command ten seconds later, has none. We could have put the count in the metadata, where no program looks.
Instead the workspace keeps the count that a client has been told of, each call expects it, and the first one after a rollback fails, once. A handle's error does not count as telling, since nobody may be waiting on it.

## Listing

A workspace is one key, and an entry in an index for each hyphen of its id and each pair of its metadata, newest first. All go in the transaction that deletes the actor. With 300,000 workspaces, one registry member, and a swamped machine (the best of five):

| a page of 100 | ms |
|---|---|
| by reading them all, as we would have without an index (once) | 2,163 |
| the newest, or a tenant's | 6 |
| by metadata, with 6 that match | 0.4 |
| the oldest | 19 |
| a filter that has no index and matches nothing, until the call gives up its turn | 182 |

etcd reads a whole range to give it backwards. A second index would double the keys, so the oldest are found by halving the span of time.

## Signed URLs name no sandbox

The SDK builds them from `E2B_SANDBOX_URL`, the path, and a hash that has the access token in it. Nothing that a server returns reaches the URL in the clear. So the router has to try tokens until one fits.
Tokens are minted from grants and never stored, so it keeps the grants. A search is open to strangers, so it is bounded, one runs at a time, and `&sandbox=ID` goes round it.

## Other ports

At E2B anybody who knows a sandbox's id can reach its ports, and programs hand `getHost()` to a browser. Our ids are in logs and listings. To be public by default would let strangers wake actors; to ask for a header would break those programs.
But the SDK puts a domain of our choosing after the id, so the secret goes there. It costs a label, which a wildcard certificate does not cover.

## A review by an outsider

We ran E2B's own JavaScript tests (of 2.45, without those that need the internet or a mock) with the package 2.51, on two nodes: 178 of 188 passed. One failure was ours, the symlink below. Three want what we refuse,
three compare the words of an error, two need DNS for `getHost`, and one expects a check that 2.51 leaves to the server. Then we wrote programs as an agent's author would. The machine had 32 cores, at a load of 10 to 580.

| what went wrong | why | now |
|---|---|---|
| **A rollback was hidden.** Write a file, start a background command, crash: the next read gave the old file, with no error | A busy handle's error counted as telling, and the SDK keeps quiet about a handle that nobody waits for | The next call is always told. A foreground command's caller is so told twice, since the wire does not say which it is |
| **A foreground command was put to sleep, and failed.** It listened on a port and waited 50 s for a timer: `TimeoutError` at 60 s. With a 25 s timer and an eviction at each sleep, it had not ended at 120 s | Above we say that this mistake costs only time. But a command has a timeout, and an evicted guest's timers stand still | A command that has a timeout holds its sandbox until the client makes another call, for 10 minutes at most. Whoever starts a server goes on to use it |
| **Files were written under other names,** with `%22` for a quote. One that ended in a backslash was not written | The SDK gives no length, so every upload took the router's own path, which did not undo the form's escapes | The router and the agent share one parser |
| 3,000 small files in one `write` passed the SDK's 60 s, at a load of about 500 | On that path each file was a request | 200 files share one |
| A command that was running at a fork stopped in the copy, and its timeout killed it | It waited a minute for a reader that had stayed with the source | The agent drops its streams when `Torpor-Actor` changes |
| With 100 silent commands the agent took 1.4 cores, at a load of 580 | Each stream's keepalive read all of /proc | One judgement serves all: 0.11 cores, though on a quieter machine |
| `symlinkTarget` was relative | | It is absolute, as at E2B |

Nothing was lost, repeated or run twice in uploads, input, 45 floods at once, and rounds of calls on files and processes, with 3 to 18 forced moves each; nor in `cp` and `exec` under 18 moves.
24 sandboxes, each with a server and a terminal, shared 8 workers. Afterwards no router had a goroutine in this package, and every worker was free.

What is left:

- A foreground command that listens, is silent, and has `timeoutMs: 0`, is still taken for a server, and runs slowly (see below). We thought of excepting ports that the kernel chose, but gVisor's begin at 16000.
- A server that has a timeout holds its worker until that timeout.
- By reading: a router that dies in the middle of a `fork` can leave actors that are no sandboxes, and have no timeout.
- A pause that waits for a stream blocks the `Resume` that the stream needs after each MiB. So a large `cp` stands still for the pause's whole `Torpor-Wait`.

## A command that a client waits for must finish

2027-01-05. To rerun: `go test ./test/e2b -run TestSDK/unharmed/sleep`.

**"Whoever starts a server goes on to use it" was true, and its converse was not.** We took any later call as a sign that nobody waited for a command.
But an agent polls a file while its tests run. A 55 s job that listened on a port was then parked, and failed with `TimeoutError` at 60 s.
The limit of 10 minutes had the same fault for longer jobs.

| rule for a command with a timeout | what it gets wrong |
|---|---|
| park it after a later call, but not after a call on files | A job beside a second command still fails. |
| park it only while much of its timeout is left | We cannot know how long the job needs. One of 55 minutes with a timeout of an hour fails. |
| **never park it** | A server with a long timeout holds a worker until then. That costs a worker, and never an answer. |

A command with no timeout cannot be treated so, because every dev server would keep its worker for ever. But with looks at doubling times, a job
got about 4 s for each doubling of its age, so one of 55 s needed days. The looks at a command now come at least every 30 s.
The price is that a server with an open handle is awake for about an eighth of the time. Only an exact signal from the guest's kernel could do better.

**Six quick pauses ended a silent command.** The router gave up after five short responses with no message, to protect itself from a broken agent.
It counted responses that the runtime had cut, too. It now counts only those that the agent itself ended. Cuts are paced by the wait for a move,
and the router gives up on them only when the agent has not answered for five minutes.
