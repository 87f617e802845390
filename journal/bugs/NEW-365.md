# NEW-365. A node that started on a copy of a full store let the other nodes confirm writes that the copy never got

## How it showed

The reviewer of [NEW-300](NEW-300.md) found it by reading. A cluster's `--store` refuses all writes, so the operator copies it to a larger disk, and restarts one node on the copy.
That node starts, since no segment can tell the two stores apart, and becomes the writer. Once the original has room, another node confirms durable writes
whose packs are in the original and whose segments are in the copy. That breaks promises 9, 16 and 182.

## Cause

A mark speaks only for its writer's store, but every node believed it. A node that is not the writer looked at its own store only before it deleted garbage.

## Fix

A node that shares a folder or a bucket believes a mark only once it has found that mark's segment in its own store, and stops if it is not there (`catalog/shared.go`).
A writer raises the mark only from the one that it has checked, so a slow writer and its successor cannot each confirm something in a store of their own.
This replaces NEW-300's two later checks, and closes the window that its entry admits.

If no node on the original runs, a copy that was made in the 0.1 s between a commit and its segment still passed, and could lack that commit's packs. That was [NEW-396](NEW-396.md).

## Test

    go test ./internal/catalog -run 'TestANodeConfirmsNothingByTheSegmentsOfAnotherStore|TestTheMarkDoesNotGoFromOneStoreToTheOther'

Both fail without the fix.

## Cost

On a folder or a bucket, an answer that waits for the catalog takes one more read of the store, unless its node is the writer. That was not measured.
A node that cannot read the store confirms nothing, even if another node writes the catalog. Store servers and lone nodes are not affected.

## Review

Another helper read it, and ran three real nodes on one folder through 49 freezes and kills. No node stopped by mistake, and a rebuild had all 2,044 actors whose creation was confirmed.
The case that is left is real, and its gap is longer than 0.1 s while the store refuses the catalog. It has been fixed as [NEW-396](NEW-396.md). No bucket was tried.
