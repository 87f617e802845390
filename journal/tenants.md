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

## Not done

There is no quota of RAM or of calls. Nothing here has run on more than two nodes. With 1,000 nodes that all run tenants with quotas of workers, the steward would get 10,000 small calls a second.
