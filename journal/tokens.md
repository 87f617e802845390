# Tokens

## The problem

There was one token, and it could do everything. A service that gives each user an actor needs one for each user, perhaps millions,
and must be able to take one back. But the check is on the path of every wake, on 1,000 routers.

## Options

| option | verdict |
|---|---|
| A random token, looked up in the registry | Not built. One more registry read for each request, and a stranger could cause one with each guess |
| The same, with every router watching the whole list | Not built. Each of 2,000,000 tokens would be on each of 1,000 routers |
| Signed, short-lived, never revoked | Not built. It moves the work to every user, and a leak still lasts until the end |
| **Signed, and every router has the revoked ids** | Chosen. Only what was revoked costs anything, and only until it would have expired |

A check, with the note that lets us end the request later, takes 6 µs (`BenchmarkCheck`, on a 32-core machine at a load of 50).
We did not use JWT. We want one algorithm and one issuer, and that is ten lines which parse nothing before they have checked the signature.

## A watch cannot say that it is fresh

Routers already watch the list of nodes, and we first meant to do the same here. But a watch that is cut off looks just like one with no news,
so a revoked token would work for as long as the partition lasted. A router asks instead: one key, once a second, and the new ids only if that has changed.
Its copy is as old as its last *question*, and is trusted for 5 s. After that it holds requests, and refuses them as retryable.
That costs little, since a router with no registry can wake nothing anyway. Streams get a minute, so that an election does not cut them.

A router that has seen no such token for ten minutes stops asking. So a cluster that uses none pays nothing, and the first request after a quiet time pays one read.

## Minting, and forgetting

A token carries the ids of those that it was made from. So one can be minted for each sandbox with no write, and all of them end with one revocation.
An id begins with its expiry, so the expired are one range of keys, which each new token deletes in passing. There is no collector.
This is the one place where safety rests on a clock: a node whose clock is a day fast would delete revocations early.

## A restore

A backup is older than the latest revocations. Saving the tokens in it would bring revoked ones back to life, and nobody would notice.
So the signing key depends on the registry's identity, which a restore changes. Every token then has to be made again. That is a nuisance after a disaster, but one that is seen.

Since then, [the catalog](catalog.md) has replaced backups. It has every revocation, so the signing key now depends on a name that a rebuild keeps.

## Ids, not actors

A token could name an actor's uid, and die with it. But then it could not create its actor, and the check would need the record.
A prefix cannot work that way at all. So both name ids, and the guide says not to reuse an id between owners.

## What we nearly got wrong

A listing says whether there is more. Asked of the registry, that would tell a limited token that somebody else's actor follows its own.
It now reads one more record than it shows, and drops the others' first.
