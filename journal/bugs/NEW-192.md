# NEW-192. Any token that can create an actor can spend a template's secrets

This bug is open. The audit's inventory called it S3.

## How it showed

A token for a prefix created an actor of the admin's template, and that actor's requests carried the admin's secret. The token cannot read the secret, or aim it at another host.
The documents have always said so. But promise 243 says that a token can use only its own secrets, and makes no exception.

## Cause

A template has no owner, and nothing says which tokens may use it.

## Fix

None has been tried. To refuse such a creation would take away the only way to give all tenants one key, which [secrets.md](../../docs/secrets.md#whose-secrets) describes and `TestSecrets` demands.
To keep that, a template must name the tokens that may use it, which is a new feature. Until then, put a tenant's secrets in a snapshot under its prefix, or give them to single actors.

## Test

    KNOWN_BUGS=fail go test ./test/secrets -run TestATenantCannotSpendATemplatesSecret

## Cost

None.

## The rest of the inventory

The same review held these items against the promises. They stay as they are, and [SECURITY.md](../../SECURITY.md#what-is-outside-it) states each. For S4, see [NEW-193](NEW-193.md).

| item | why it breaks no promise |
|---|---|
| S2, no quotas | Promises 102, 225 and 238 bound one client's requests, one guest, and one token's share of a router. None bounds how many actors a tenant makes. |
| S6, forged links | Promise 102 is about the limits on headers, bodies, speed and connections, and a forged link passes none of them. |
| S7, keys that cannot be changed | Promise 206 says that a change of the secret ends tokens. Promise 244 is about somebody who has only the store. |
| S8, the RAM of an import | Promise 216 bounds what a node holds for actors, and the making of a template has always been outside it. The gigabytes are in the admin's command. The node remembers at most 256 MiB of each import's folders. |
| S10, old builds | Promises 76 and 143 demand that an actor keep its memory, and so its build, until somebody reboots it. |
