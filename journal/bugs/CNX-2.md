# CNX-2. Each E2B tag ran the start command again

## How it showed

A model that tested the clients found it. A start command added a row to a file, and three tags of one build had one, two and three rows.

## Cause

A tag was a new template over the files of the last one, and so it booted.

## Fix

A tag gets a checkpoint that shares its source's files and memory, and nothing boots. It is a checkpoint of its own, since a pin is named by one, and each tag can be deleted alone.

## Test

    go test ./test/templates -run 'TestE2BsSDKBuildsTemplates|TestATemplateIsCloned'

## Cost

The call that makes a template has one more field, `as_is`. A tag stays on its source's sandbox build.

## Review

A model that did not write the change tried it on one node, with `--hurry`. It made five tags, and deleted the first, its parent, the build cache and `base`.
Then it made clones of clones 25 times, and deleted each source. New actors and an old one had the same files and memory after a restart with no cache, a rebuild of the registry, and a restore.
`torpor store check` passed each time. A deletion of 80 tags took all or none, and four clients that raced for four names left them on one build.

A tenant could not name another's template, or clone one when it was full. It can clone its own although that passes a limit which has been lowered, but an actor of the clone is refused.
