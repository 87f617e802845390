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
Instead the workspace keeps the count that a client has been told of, each call expects it, and the first one after a rollback fails, once. An idle handle's error does not count as telling, since nobody may be waiting on it.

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
