# E2B's names for templates and snapshots

2027-01-10. Status: in use.

E2B takes underscores, capitals and 128 characters, and each team has its own names. Torpor refused those, and made a tenant put its prefix first. So Harbor, which names each template `TASK__HASH`, could not run.
Such a name now maps to one of Torpor's that ends in a hash, and the template keeps the given one for display. The cost is one more read of the registry when a tenant makes a sandbox.

    go test ./test/front ./internal/gateway/e2b -run 'TestEachTenantHasItsOwnSnapshotOfAnyName|TestEachNameAndTag'

## The options

Nothing here was timed. Only the last option was built.

- **Let Torpor's names have underscores.** They are also ids, host names and prefixes that give rights. That would mend neither the length nor the tenant's prefix.
- **A table of aliases in the registry.** It must change in one step with each build, tag, deletion and restore.
- **A slug and a hash,** as tags have already. The name is a function of what was given, so there is nothing to keep in step.

## What the first draft got wrong

- It put a hyphen for each underscore, and one before the hash. An admin's `acme_x` would then belong to the tenant `acme`. So the slug adds no hyphen.
- It made a tenant's `web` into `acme-web`. A tenant that has an `acme-web` already, and uses the shared `web`, would silently get the other. So a name that gains a prefix always gets a hash.

A token for a mere prefix gains none, since that is a permission and no name space. Nor do the ready-made templates' names, so a tenant cannot hide `base` from itself.
