# The limits of security that were left as they are

2027-01-09. Status: in use.

A model went through the lines under "Security" in [the known issues](../docs/known-issues.md#security), to mend those that need no new feature. These were left.
Each was judged from its description and the manual. None was run, and no fix was built. This plays the fault of KB-45:

    go test ./internal/storage/datakey -run TestAChangeThatWasOvertakenByAThirdSecretDoesNotSucceed

| id | the limit | why it was left |
|---|---|---|
| KD-40 | A restore undoes later revocations. | [No backup can know of them](bugs/OPR-2.md). It would take a record of revocations outside the cluster and its backups. |
| KE-16 | `--deny-egress` binds neither a host that an admin names nor an admin's pull. | The manual gives those as the way to reach an internal service or registry. To close it would break such clusters, and no tenant can use it. |
| KE-26 | Any local user can use a forwarded port. | It is so with `ssh -L` too. A check of the peer's user would shut out a local server that runs as another, and differs on each system. |
| KD-43 | The host's kernel mounts an imported disk. | Only an admin may import one. A file from another cluster has no key in common with this one, so it would take signed exports, or a reader of ext4 in a sandbox. |
| KB-40 | Secrets and tokens from before an upgrade pass to the next actor of an id. | The old release did not store which actor they were for. To end them all would also end the rightful ones. |
| KB-41 | A host can give a secret back encoded. | No filter knows every encoding. |
| KD-41 | Some programs repeat random numbers in a fork. | Their generators are in their own memory, and ask the kernel nothing. Each needs a patch of its own. |
| KB-43 | The data key cannot be changed. | That is a feature: every pack and backup would have to be written again. |
| KB-44, KD-44 | One token or tenant can fill or crowd the cluster. | Quotas of RAM and calls are features, and a default quota would stop clusters that run today. [Imports](bugs/GAT-3.md) now share a bound. |
| KB-45 | A stalled change of the secret can store its wrapping after a later change. | The store has no write that depends on another object. [The stalled change fails aloud](bugs/NEW-43.md). |
| KB-46 | A node that was frozen through a change of the secret takes old tokens for a minute. | It has only the old secret, and the members that it can ask have that too. |
| KB-47 | A node that was cut off keeps a deleted actor's packs until its next sweep. | They are encrypted, and no call reaches them. |
| KB-48 | Forged links and handshakes can delay honest ones. | The SDK's link names no sandbox, so a forged one cannot be told without the search. |
| KB-49 | A template's command and variables can be read by those who use it. | A guest must have them to run. [Secrets](../docs/secrets.md) are for what it must not read. |
| KD-46 | A forged name in the store stops the catalog. | Whoever can write one can delete the catalog too, so a signature would gain nothing. |
