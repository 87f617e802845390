# NEW-302. A copy of an idle cluster starts beside the original, on the same `--store`

## How it showed

The tester of the operator's tools found it, in two runs of two. The folder of an idle `torpor up --nodes 2 --store S` was copied, and started on another machine with the same S.
Both clusters confirmed durable writes. The copy's write was then gone, with `Torpor-Rollbacks: 0`. That breaks promises 3, 9, 28 and 196.

## Cause

The fix of [OPS-5](OPS-5.md) covers only a node that stands alone. The copy's registry is level with the catalog, so it passes the check.
The two writers' segments do not collide, because the idle original has used up more numbers.

## Fix

A node that finds no other node of its cluster running makes the inquiry that a rebuild makes. The original's writer answers with a segment
that the copy's registry never claimed, and the copy is refused. The inquiry is left out after an orderly stop of every node, since an original that had started again would have put a segment.

An original that is frozen cannot answer, and the copy then starts. With every process of the original frozen, on a real cluster, the original stopped
as soon as it was thawed, because it had lost touch with its registry and checked again. Nothing was lost.

A cluster takes no tenure, as a lone node on a bucket does. So by the code, an original that keeps its registry, but cannot reach the store for the 3 s of the inquiry, is still not found out in time.
No test has tried that.

## Test

The test failed before the fix. The tester's script now ends with the copy refused.

    go test ./internal/daemon -run TestACopyOfAClusterRefusesItsStore

## Cost

On a folder or a bucket, the first nodes to start after a crash of the whole cluster take 3 s longer.

## Review

A developer who did not write the fix tried the honest starts that [NEW-300](NEW-300.md#review) lists, and none was refused.
Reading found that a cluster and its copy both serve if they start together: see [NEW-366](NEW-366.md). A cluster's writer now takes a tenure, which also covers the original that cannot reach the store.
With that fix, a stopped `torpor up --nodes 2` and its copy were started at once, four times. Each time exactly one served.
