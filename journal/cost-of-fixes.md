# What the fixes cost

2027-01-05. Status: a record.

The fixes of [the audit's bugs](bugs/README.md) put more waits in a request's way. Above all, every answer now waits until the store's catalog has its id ([REG-10](bugs/REG-10.md)).
We timed common calls before and after them. A request to a small actor takes about 4 ms longer on one node, and 5 ms longer on four.
A durable request and a pause take as long as they did.

    sudo journal/cost-of-fixes/measure.py

## Figures

The old commit is ecc1796, and the new one is 71c83c5. They ran in turn, three times each, on one quiet machine of 32 cores, with one client and one small Python actor.
Each cell has the three runs' medians, in ms, from the request to its answer.

| call | one node, old | one node, new | four nodes, old | four nodes, new |
|---|---|---|---|---|
| A request to a running actor | 6.6, 6.1, 5.8 | 10.0, 11.1, 9.8 | 10.1, 10.1, 7.0 | 16.4, 15.3, 14.7 |
| A durable request | 35.9, 37.0, 35.4 | 29.4, 40.0, 32.5 | 53.3, 50.5, 38.8 | 39.2, 41.4, 39.0 |
| A pause | 32.7, 35.5, 31.2 | 25.7, 31.0, 31.1 | 38.7, 49.6, 32.9 | 36.9, 41.3, 34.3 |
| A wake from RAM | 10.7, 10.7, 10.0 | 12.6, 16.1, 15.2 | 14.8, 19.7, 10.8 | 22.2, 24.2, 20.4 |
| A wake from the store | 40.6, 39.2, 39.2 | 44.6, 43.2, 42.0 | 41.6, 50.6, 39.3 | 49.5, 51.4, 48.0 |

We have not measured a large actor, an agent's turn, many clients at once, or a store on other machines, where each answer also waits for a round trip to the store.

## What they cost in availability

- No request is answered while the catalog can be written nowhere, which is when the folder or the bucket is away, or fewer than two store servers answer. Changes then get 504 `unconfirmed` ([REG-4](bugs/REG-4.md)).
- With two of four store servers down, the nodes that run go on, but no node starts ([NEW-50](bugs/NEW-50.md)).
- A node that has lost touch with the registry answers nothing until it has checked that against the store ([CHK-3](bugs/CHK-3.md)).
- A rebuild refuses while a store server is down, unless the operator names that server ([REG-3](bugs/REG-3.md)).
- A guest that hangs up in a request is not saved for a second, and for up to a minute if its port stays closed ([RUN-2](bugs/RUN-2.md)).
- The protocol between nodes is v3, so this upgrade cannot roll. Checkpoints are in format 4, and there is a new sandbox build.

Each bug's entry has its own costs.
