# NEW-193. A guest can tell by timing which of a template's files another tenant has read

This bug is open. The audit's inventory called it S4.

## How it showed

The node loaded a large file for the first tenant that read it, and not for the second. A guest can time that, and with Flush+Reload it can follow another's use of a shared library. We have not run that attack.
Promise 72 says that a guest cannot tell that it shares those files. Promise 226 says that it cannot see another's memory or disk, and counts the exception for shared pages as a weakening.

## Cause

By default, the actors of one template on one node share the pages of its unchanged files, whoever has created them.

## Fix

None has been tried. To share only within a tenant, each actor needs an owner, which is a new feature.
`--share-templates=false` closes this channel, and costs a copy of those pages for each actor. It is not the default, because fewer actors would then fit in a node.

## Test

    KNOWN_BUGS=fail go test ./test -run TestATenantCannotTellWhichFilesAnotherHasRead

## Cost

None.
