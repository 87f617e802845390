# NEW-240. A change of the secret could not be finished once a store server had lost its folder

## How it showed

The audit's inventory found it by reading, as a part of R6. A change of the secret of a cluster of `torpor up` is interrupted, and a store server then loses its folder.
`torpor up` refuses to start until the change is finished, and `torpor secret change` waits in vain for that server. Nothing is lost.

## Cause

The command runs only the store servers. One with an empty folder first enrols in the registry, which does not run.

## Fix

A change that is being resumed runs the servers without enrolment. The registry has their names and addresses already, and the next start leaves the note in the folder.
A change that has not begun still fails, since the cluster can then be started and mended first.

## Test

    go test ./test -run TestAChangeOfSecretIsFinishedThoughAStoreServerHasLostItsFolder

## Cost

If the folder was only not mounted, its disk may keep the key under the old secret, as any older copy of the store does.

## Review

A developer who did not write the fix ran its test on real processes, and read what a resumed change does if one, two or three servers' disks are only not mounted.
If no server has the key, the change fails. Otherwise a real disk gets the new wrapping, or the real disks keep the old one, whose secret is kept until the cluster has served. Nothing was found.
