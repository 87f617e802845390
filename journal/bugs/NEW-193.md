# NEW-193. A guest can tell by timing which of a template's files another tenant has read

The audit's inventory called it S4. It was open until [tenants](../tenants.md) got stored copies of their own, which is the second way under "Review".
The rest of this entry is from before that. The test now makes two tenants, where it made two tokens for a prefix: those still share pages, as SECURITY.md says.

## How it showed

The node loaded a large file for the first tenant that read it, and not for the second. A guest can time that, and with Flush+Reload it can follow another's use of a shared library. We have not run that attack.
Promise 72 says that a guest cannot tell that it shares its template's files. Promise 226 says that it cannot see another's memory or disk, and counts the exception for shared pages as a weakening.

## Cause

A template's bytes are stored once, and every cache between that copy and a guest serves all of the template's actors. The shared mount is only the nearest of them.

## Fix

The smallest change is to make `--share-templates=false` the default. We tried that setting, on a lone node that had just started, with its store out of the host's cache.
Three actors of one template, one after another, timed the same 46 reads of 256 KiB from one of its files:

| reader | median read, as the guest timed it | the node loaded | the node read from the disk |
|---|---|---|---|
| the first actor | 5.8 ms | 15.0 MB | 12.5 MB |
| the second actor | 2.5 ms | 14.3 MB | 0.06 MB |
| the third actor | 2.9 ms | 14.3 MB | 0.01 MB |

The marked test counts what the node loads, so that change would satisfy it. But the guest can still tell, so it is no fix, and the default stays. The documents had said that the setting closes the channel, and no longer do.

To close it, no two actors may read the same stored bytes through one cache, and the caches include the node's, the host's, a store server's and a disk's own.
That takes a stored copy of the template for each actor or tenant. But the contract says that an actor which never ran costs no storage, and that it boots on a copy-on-write clone of its template's files.
A copy for each tenant needs actors to have owners. An operator gets the same today by giving each tenant a template of its own.
Another way is to make every read of a template as slow as the store's slowest, for which there is no bound.

## Test

    go test ./test -run TestATenantCannotTellWhichFilesAnotherHasRead

## Cost

None.

## Review

This entry shows that one attempt failed. It does not show that no fix is possible, because two ways remain untried:

- A node could load all of a template before its first actor runs, keep it, and share no mount. No guest's read would then change a cache of files. That needs room for each template in use, and slows a first wake.
- Actors could have owners, and each owner a stored copy of the template, made at its first wake. An actor that never ran would still cost no storage.

Each is a large feature, and neither hides the processor's caches. The setting that was tried does stop Flush+Reload, which is the worse half of this bug.
