# NEW-119. An old registry passes while two holders of the catalog are down and the third has an old disk

This bug is open.

## How it showed

In a cluster of five store servers, two holders of the last segment were down, and the third had lost it. A node started on a registry from before that segment. With three or four servers, the start waits.

## Cause

A listing does without two servers, and trusts the third to have what it was given. None of the three copies can be reached, and the servers that answer look just as they would if the registry were current.

## Fix

The only cure is to start no node while two of the catalog's holders are down. If those are lost for good and no node runs, nothing could then repair the store without a rebuild.

That was tried: a start was refused while servers on two machines did not answer, and the test below passed. It was dropped, because a cluster that had lost two disks and then its power could not start, even with new servers added.
That takes fewer faults than this bug does. A fix needs a way for an operator to name the servers that are lost when a node starts, as a rebuild has.
To let a start through if it sees the catalog's end on two servers would not be sound, since an earlier end may have copies on other servers.

## Test

One case of this test is marked:

    KNOWN_BUGS=fail go test ./internal/daemon/catalog -run TestNoOldRegistryPassesOnTheWord

## Cost

None so far.
