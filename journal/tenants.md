# Tenants, quotas and usage

2027-01-08. Status: in use.

A host could not keep customers apart: any token could read any template's variables, make 5,000 actors in half a second, and crowd every worker, and nothing said what it had used.
A tenant is now a registered prefix, with private templates, stored copies of shared ones, three quotas and a sum of usage.
No request or wake calls the registry for it. A record grows by about 6 bytes at its creation, and about 20 more once it has run.

    make torpor base && go test ./test/front -run NONE -bench Tenants -benchtime 1x

## Who owns what

Only the chosen options were built. The others were turned down by reasoning, and have no figures.

| option | why not |
|---|---|
| An owner in each record, and one space of names | Every list, count and sum needs a second index of 2,000,000 keys. A request's token could not be checked without the record. Tenants could take each other's names. |
| Names of its own for each tenant, with the prefix hidden | Every path, header, preview's host and guest would need the name translated. |
| The tenant owns a prefix (chosen) | It must put its name in every id. A prefix that is in use can be adopted with no write to any record. |

A name may have two hyphens, so an id can be of only three tenants, and one read finds its owner. Creations, deletions and new tokens read that afresh. Nodes watch the table for the rest.
A template called just `acme` is the tenant's too. Otherwise its earlier builds, `acme-HEX`, would fall to the tenant when it was rebuilt.

Only an admin shares. A tenant that could would get its template into others' builds, since `FROM NAME` prefers a template to an image.

## Copies

[NEW-193](bugs/NEW-193.md) showed that only a stored copy hides one reader from another. The copy is made when an owner first names the template, and not at the first wake, so that no wake has to ask for it.
It is an ordinary template that has only a former name, so the collector, forks and `TemplateOf` needed no change. It loses the source's working set, and so is warmed up again if it runs only the guest agent.

## An exact quota with no shared number

| option | why not |
|---|---|
| Count the tenant's range at each creation | etcd walks every key under the lock that writers need. |
| A number that each creation compares and sets | Of 200 creations at once, one wins each round. Sixteen such numbers still leave a dozen rounds. |
| A count that is published every second | A tenant makes thousands of actors in that second. |
| The versions of keys that are written blindly (chosen) | A batch cannot write one key twice, so a tenant's creations and deletions are sent alone. |

[`actor_count.go`](../internal/registry/actor_count.go) has the argument. A hundred forks with the quota's conditions passed etcd's 128 operations, so the members now allow 256.

## Usage

The holder adds to the record just before each commit. A tenant's sum is read from its records at one revision, and a deletion leaves a note under its own key.
A running total would be a key that every commit writes. A watch with a total in memory would hold 100 bytes for each actor on one node, and begin with the same scan after each failover.
So stored bytes are measured, at about 10,000 records a second for the whole cluster, and the quota is a few seconds or minutes late.

A full tenant's requests are refused, and its saves never are, since a refused save loses work. To refuse only creations would leave it its actors times their disks.

## Workers

An equal part of the quota for each node is no quota: 10 workers over 1,000 nodes round up to 1,000. So one node, the steward, gives out permits, and keeps them only in memory.
A node keeps what nobody else wants, and gets some to spare. Only a tenant's first wake on a node where it has no worker waits for the steward, for one round trip. Tenants with no quota of workers never do.
If the steward is silent, nodes go over the quota sooner than stop the tenant.

Fairness needs no steward. Each node sorts its line by how many workers each waiter's tenant would have before it. With one worker every tenant has none, and the storm's requests are always older,
so the tie goes to the tenant that was served longest ago. The early refusal of a hopeless request had to change too: it counted the storm's line against everybody.

## Figures

These are from one run of the benchmark, on two nodes of 8 workers, on a machine with a load of about 30. They show orders of size, and no more. Times are medians.

| one actor's request, beside 96 others that each compute for 20 ms | median | longest of 21 | the storm's requests a second |
|---|---|---|---|
| no tenants | 241 ms | 273 ms | 465 |
| two tenants | 44 ms | 74 ms | 387 |
| two tenants, each with a quota of 4 workers | 36 ms | 55 ms | 90 |

We did not find out whether the fall from 465 to 387 is the cost of fairness or the machine's noise.

| call | tenant of 100 actors | 100,000 actors of no tenant | tenant of 100,000 actors |
|---|---|---|---|
| create them all | 28 ms | 7.5 s | 9.9 s |
| `PUT` | 20 ms | 17 ms | 22 ms |
| `DELETE` | 26 ms | 26 ms | 32 ms |
| 2,000 `PUT`s, 200 at once | 569 ms | 528 ms | 574 ms |
| change a label | 28 ms | 28 ms | 34 ms |
| list by a label, by HTTP and by the command | 7 and 44 ms | 7 and 49 ms | 8 and 38 ms |
| list by a template that none has | 8 ms | 4.4 s | 4.0 s |
| the tenant's usage | 7 ms | | 229 ms, and then 2 ms |

A tenant's first actor of `base` took 2.0 s, for its copy, and its second 59 ms. The first command took 133 ms on the copy and 127 ms on the source.
One event arrived 145 ms after its creation was asked for, and 5,000 within 0.94 s.

## Not done

There is no quota of RAM or of calls. Nothing here has run on more than two nodes. With 1,000 nodes that all run tenants with quotas of workers, the steward would get 10,000 small calls a second.
