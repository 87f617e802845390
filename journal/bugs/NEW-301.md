# NEW-301. A node founds a second cluster on a registry that was emptied for a rebuild

## How it showed

The tester of the operator's tools found it, in three runs of three. Two of four machines, with two store servers each, were lost and set up afresh,
and the third member of the registry was emptied. A new machine's node served before anybody had run the rebuild. It answered 404 for real actors, and confirmed
durable writes. The rebuild then failed with "the store belongs to another cluster". Where the real catalog was further on, a rebuild worked
once the members had been emptied again, and the new cluster's writes were gone. That breaks promises 84, 188 and 189.

## Cause

A store server enrols only at its first start, so an emptied registry lists only the servers with empty folders. A node with an empty folder knows of no others.
It finds an empty store, and makes a second data key and a second catalog. The rebuild lists both catalogs as one.

## Fix

It is open. To such a node, everything looks as it does on a new cluster's first day.

## Test

    KNOWN_BUGS=fail go test ./internal/daemon -run TestNoClusterIsFoundedOnARegistryThatWaitsForItsRebuild

## Cost

None so far.
