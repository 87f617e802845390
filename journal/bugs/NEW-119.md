# NEW-119. An old registry passes while two holders of the catalog are down and the third has an old disk

This bug is open.

## How it showed

In a cluster of five store servers, two holders of the last segment were down, and the third had lost it. A node started on a registry from before that segment. With three or four servers, the start waits.

## Cause

A listing does without two servers, and trusts the third to have what it was given. None of the three copies can be reached, and the servers that answer look just as they would if the registry were current.

## Fix

None has been tried. The only cure is to start no node while two of the catalog's holders are down. If those are lost for good and no node runs, nothing could then repair the store without a rebuild.
A start could be let through if it sees the catalog's end on two servers, as it would once repair has run.

## Test

One case of this test is marked:

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestNoOldRegistryPassesOnTheWord

## Cost

None so far.
