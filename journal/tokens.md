# Tokens

2027-01-04. Status: in use.

One token could do everything, and a service needs a limited token for each of its users, which it can take back.
Tokens are signed, so a router checks one without reading the registry. Each router polls for the ids that have been revoked.
A check takes 6 µs, and a revocation holds everywhere within 5 s.

    go test ./internal/auth/token -bench Check
    go test ./test/front -run 'Token|Revocation|Expiry'

## The problem

There was one token, and it could do everything. A service that gives each user an actor needs a token for each user, perhaps millions,
and must be able to take one back. But the check is on the path of every wake, on 1,000 routers.

## Options

| option | verdict |
|---|---|
| A random token, looked up in the registry | Not built. It costs one more registry read for each request, and a stranger could cause one with each guess |
| A random token, with every router watching the whole list | Not built. Each of 2,000,000 tokens would be on each of 1,000 routers |
| Signed, short-lived, never revoked | Not built. It moves the work to every user, and a leaked token still works until it expires |
| **Signed, and every router has the revoked ids** | Chosen. Only what was revoked costs anything, and only until it would have expired |

A check takes 6 µs, including the note that lets a later revocation end the request (`BenchmarkCheck`, on a 32-core machine at a load of
50). We did not use JWT. We want one algorithm and one issuer, and that is ten lines which parse nothing before they have checked the
signature.

## A watch cannot say that it is fresh

Routers already watch the list of nodes, and we first meant to do the same here. But a watch that is cut off looks just like one with no
news, so a revoked token would work for as long as the partition lasted. A router polls instead. It reads one key once a second, and reads
the new ids only if that key has changed. The age of its copy counts from when it last *asked*, and the copy is trusted for 5 s. After that
the router holds requests, and refuses them as retryable. That costs little, since a router with no registry can wake nothing anyway.
Streams get a minute, so that an election does not cut them.

A router that has seen no signed token for ten minutes stops asking. So a cluster that uses none pays nothing, and the first request after a
quiet time pays one read.

## Minting, and forgetting

A token carries the ids of the tokens that it was made from. So a token can be minted for each sandbox with no write, and all of them end
with one revocation. An id begins with its expiry, so the expired ids are one range of keys, which the making of a new token deletes in
passing. There is no collector. This is the one place where safety rests on a clock: a node whose clock is a day fast would delete
revocations early.

## Recovering a lost registry

When we designed tokens, a lost registry was restored from a backup. A backup is older than the latest revocations, so a restore would have
brought revoked tokens back to life, and nobody would have noticed. So the signing key depended on the registry's identity, which a restore
changed. Every token then had to be made again. That was a nuisance after a disaster, but a visible one.

Since then, [the catalog](catalog.md) has replaced backups. It has every revocation, so the signing key now depends on a name that a rebuild
keeps.

## Ids, not actors

A token could name an actor's uid, and die with it. But then it could not create its actor, and the check would need the record. A prefix
cannot work that way at all. So a token names actors by their ids or by a prefix of ids, and the guide says not to reuse an id between
owners.

## What we nearly got wrong

A listing says whether there is more. If we passed on the registry's answer to that, it would tell a limited token that somebody else's
actor follows its own. A listing now reads one more record than it shows, and drops other people's actors before it says whether there is
more.
