# NEW-192. Any token that could create an actor could spend a template's secrets

## How it showed

The audit's inventory called it S3. A token for a prefix created an actor of the admin's template, and that actor's requests carried the admin's secret.
Promise 243 says that a token can use only its own secrets.

## Cause

A token could not add another owner's egress header to an actor, but nothing checked the headers that an actor gets from its template.

## Fix

Both APIs refuse, with 403, to create an actor of a template whose headers have an owner other than the token's. An admin is not refused, and a snapshot goes by its name, as before.
Each header had its owner already, so nothing new is stored. No promise says that every template is open to every token.
An admin can still choose to give a tenant's actor a header, or create that actor. The tenant can then fork it, and make a snapshot of it.

## Test

    go test ./test/secrets -run 'TestATenantCannotSpendATemplatesSecret|TestSecrets'

`TestSecrets` demanded the bug, since its token created an actor of the admin's template. The admin now creates that actor, and the token's refused `PUT`s name its own snapshot.

## Cost

One template no longer gives all tenants one key without a step for each. A creation by a limited token always reads the template first, as most did already.

## The rest of the inventory

The same review held these items against the promises. They stay as they are, and [SECURITY.md](../../SECURITY.md#what-is-outside-it) states each. For S4, see [NEW-193](NEW-193.md).

| item | why it breaks no promise |
|---|---|
| S2, no quotas | Promises 102, 225 and 238 bound one client's requests, one guest, and one token's share of a router. None bounds how many actors a tenant makes. |
| S6, forged links | Promise 102 is about the limits on headers, bodies, speed and connections, and a forged link passes none of them. |
| S7, keys that cannot be changed | Promise 206 says that a change of the secret ends tokens. Promise 244 is about somebody who has only the store. |
| S8, the RAM of an import | Promise 216 bounds what a node holds for actors, and the making of a template has always been outside it. The gigabytes are in the admin's command. The node remembers at most 256 MiB of each import's folders. |
| S10, old builds | Promises 76 and 143 demand that an actor keep its memory, and so its build, until somebody reboots it. |

## Review

Without the check, the test fails by all three ways to create an actor. With it, `TestSecrets` and E2B's tests of rules, forks and tokens pass.
The changed `TestSecrets` is as strict: its token may use its own snapshot, so only the header can cause those refusals.
The contract knows only the cluster's own token, which is never refused. No script in journal/verify or test/promises/check gives a limited token a template that has headers.

A tenant that repeats the `PUT` with which an admin made its actor now gets 403, and not 200.
