# What the fixes cost

2027-01-06. Status: a record.

The fixes of [the audit's bugs](bugs/README.md) put more waits in a request's way. Above all, every answer now waits until the store's catalog has its id ([REG-10](bugs/REG-10.md)).
We timed common calls before and after them. A request to a small actor, and a wake, take about 5 ms longer on one node, and 10 ms longer on four.
A durable request and a pause take about as long as they did. An agent's turn takes no longer, but is saved four times as often, and stores nearly three times as much.

    sudo journal/cost-of-fixes/measure.py
    sudo taskset -c 0-3 bin/torpor bench agents --phases shared --duration 30s

## Figures

The old commit is ecc1796, and the new one is 6b47395. They ran in turn, three times each, on one quiet machine of 32 cores. Later fixes are not in these figures.

These calls come from one client to one small Python actor. Each cell has the three runs' medians, in ms, from the request to its answer.

| call | one node, old | one node, new | four nodes, old | four nodes, new |
|---|---|---|---|---|
| A request to a running actor | 5.7, 6.3, 5.8 | 10.6, 12.1, 10.8 | 11.3, 10.1, 8.3 | 20.4, 17.6, 20.1 |
| A durable request | 32.9, 34.6, 33.1 | 35.3, 38.6, 35.6 | 53.8, 42.0, 45.7 | 52.5, 41.3, 49.0 |
| A pause | 29.0, 30.3, 30.3 | 30.1, 33.5, 32.8 | 49.5, 46.4, 40.9 | 42.2, 38.6, 44.1 |
| A wake from RAM | 10.2, 9.5, 10.1 | 15.1, 16.5, 15.9 | 18.4, 18.5, 15.9 | 26.1, 24.6, 27.7 |
| A wake from the store | 38.0, 38.8, 39.0 | 44.9, 50.9, 46.5 | 50.3, 45.0, 45.4 | 58.2, 53.8, 57.6 |

An earlier measurement, of 71c83c5, found a request 4 ms slower on one node and 5 ms slower on four.

These turns are those of 27 coding agents on one worker and 4 cores. Each run had only 7 to 10 turns, whose lengths are random, and a turn's CPU time follows its length.

| for a turn | old | new |
|---|---|---|
| Its median length, in s | 18.8, 27.5, 27.4 | 31.3, 29.8, 30.2 |
| The time beyond its script at p90, in s | 1.25, 1.02, 1.16 | 1.32, 1.38, 1.07 |
| CPU-seconds | 3.4, 3.9, 4.4 | 5.3, 5.5, 4.9 |
| Saves | 1.0, 1.0, 1.0 | 4.0, 3.5, 4.0 |
| MiB stored | 8.9, 8.6, 8.5 | 24.8, 20.7, 23.6 |

The further saves are those that [CHK-8](bugs/CHK-8.md) restored.
We have not measured a large actor, many clients at once, or a store on other machines, where each answer also waits for a round trip to the store.

## What they cost in availability

- No request is answered while the catalog can be written nowhere, which is when the folder or the bucket is away, or fewer than two store servers answer. Changes then get 504 `unconfirmed` ([REG-4](bugs/REG-4.md)).
- With two of four store servers down, the nodes that run go on, but no node starts ([NEW-50](bugs/NEW-50.md)).
- A node that has lost touch with the registry answers nothing until it has checked that against the store ([CHK-3](bugs/CHK-3.md)).
- A rebuild refuses while a store server is down, unless the operator names that server ([REG-3](bugs/REG-3.md)).
- A guest that hangs up in a request is not saved for a second, and for up to a minute if its port stays closed ([RUN-2](bugs/RUN-2.md)).
- A cluster's very first start takes 2 s longer, and each store server has a second process of about 40 MiB ([NEW-301](bugs/NEW-301.md)).
- After a store server's disk is replaced, `torpor ready` fails until repair has filled it ([NEW-315](bugs/NEW-315.md)).
- The catalog's writer on a shared `--store` reads the manifest of each new checkpoint before it records that, and stops if a pack is missing ([NEW-396](bugs/NEW-396.md)).
- A snapshot on a shared `--store` takes one more put and read, and a change of writer takes one more listing and read ([NEW-397](bugs/NEW-397.md)).
- Nodes that share a `--store` read it once more for each confirmation, and one that cannot confirms nothing ([NEW-365](bugs/NEW-365.md)).
- After any store server starts or is retired, `torpor ready` fails until repair has listed the whole store once ([NEW-360](bugs/NEW-360.md)).
- Each retirement of a store server reads the whole store, and needs `--accept-loss` while any actor is damaged ([NEW-590](bugs/NEW-590.md)).
- A rebuild needs a lost server named with `--without`, and after a server has moved it needs every server given ([NEW-350](bugs/NEW-350.md), [NEW-480](bugs/NEW-480.md)).
- A guest that neither reads a body of over 64 KiB nor hangs up has its answer end 8 s late ([NEW-402](bugs/NEW-402.md)).
- A request gets 504, and not 404, if its actor is deleted after an attempt whose outcome is unknown ([NEW-460](bugs/NEW-460.md)).
- A timer's call makes three more reads of the registry. A pause, a resume, a reboot or a fork in a series, and the wake of an E2B sandbox, make one or two. These have not been timed.
- After a stall of the registry, or of a router, that lasts two thirds of a lease, that router takes over a dead node's actors up to a lease later ([NEW-631](bugs/NEW-631.md)).
- A node that thaws and cannot read the store keeps its actors waiting ([NEW-630](bugs/NEW-630.md)).
- A pause or a resume that may have reached its node gets 504, where it got 503 ([NEW-600](bugs/NEW-600.md)).
- A short answer that ends during a cut reaches its client only after that cut ([NEW-601](bugs/NEW-601.md)).
- On a swamped machine, guests can take a fifth of the processors ahead of ordinary programs ([NEW-421](bugs/NEW-421.md)).
- A node's folder cannot be used for a new cluster, even under a new secret, until its file `joined` is deleted ([NEW-395](bugs/NEW-395.md)).
- The protocol between nodes is v7, so this upgrade cannot roll. Checkpoints are in format 4, and there is a new sandbox build.

Each bug's entry has its own costs.
