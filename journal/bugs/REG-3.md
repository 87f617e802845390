# REG-3. A rebuild believed a store server that had an old disk, and threw away the newer catalog of one that was only down

## How it showed

Of the catalog's three holders, some were put back from copies and the rest were down. The rebuild succeeded with no word of loss.
With every server up again, one actor had lost a durable write, and a newer one gave 404.

## Cause

A listing counts on one of an object's three holders to answer, and to have the object still. A server with an old disk answers, and does not have it.
The rebuild asked for no more than such a listing, and its new generation then outranked the catalog on the absent server.

## Fix

Each listing that a rebuild makes must be answered by every server that could hold the catalog (`store.HearAll`). That includes the listing which follows
the loading of the catalog's own list of servers, so a stale list hides none. The rebuild waits 15 s, since the servers may just have been started, and then refuses.
The operator can name a lost server with `--without`, or give `--accept-loss`. A node's start and a writer's check are as they were, since they must bear the loss of a machine.

One step of `TestAClusterIsRebuiltByOneCommand` demanded that a rebuild do without a server in silence. It now wants a refusal, and then a success with `--without`.

## Test

    go test ./test -run 'TestARebuildDoesNotTrustAStoreServerWithAnOldDisk|TestAClusterIsRebuiltByOneCommand'
    go test ./internal/catalog -run TestARebuildNeedsEveryServerThatIsNotNamed

## Cost

A rebuild with a store server down needs the operator's word. So `torpor up` does not rebuild by itself until all of its servers answer.

## Review

A second engineer read every listing of a rebuild, and found none that does without a server which the operator has not named. `TestAClusterIsRebuiltByOneCommand` is stricter than before:
it wants the refusal to name the server, and has kept all its assertions for the rebuild that follows.
