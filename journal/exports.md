# Exporting and importing one actor

2027-01-08. Status: in use.

Nothing could leave a cluster or enter it, but by `cp` through a guest agent. An export is now the pages of one checkpoint, in plain records, or a tar of its files.
An import stores them as a template that has only a former name, so the collector and forks needed no change. Only an admin may import memory.

    go test ./test/backup -run 'Moves'

## What a file could reach

| part of the file | who trusts it | so |
|---|---|---|
| The disk | The host's kernel mounts it as ext4, which is not safe against a crafted image. | Only an admin imports one, with or without memory. |
| The sentry's state | The sentry takes it for its own, so its author is the sentry. | Only an admin imports it. |
| A sandbox build | A node runs it as root, which is more than an admin's token gives. | A file has none. |
| Egress headers | The node adds the secrets that they name. | Both ends drop them. |
| A tar | Nobody: it goes through the unpacker that tenants' templates do. | A tenant may import one, with limits that it could give a template. |

A tenant could safely import what this very cluster had exported, if the file had a tag under the data key. We left that out, since a snapshot does the same with no copy.

## Pages, and not packs

Packs would be copied faster, but are sealed under the cluster's key, which must not leave it. They also have dead pages, and a template's or a source's. Pages lose the working set, so an import's first wake faults more.

Each record is compressed alone, so that six are in work at once. An export pins its checkpoint in a fork's step, and that step also leaves the note which removes the pin.
So a router that dies leaks nothing. A hidden snapshot would have leaked, and a full tenant could not have made one.

An import shares nothing with the template that it came from, even in the same cluster. A thousand imports of `base` store it a thousand times.
