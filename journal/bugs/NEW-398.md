# NEW-398. A first start that was interrupted could not go on once a store server had moved

## How it showed

The reviewer of [NEW-301](NEW-301.md) found it with real processes. That fix had caused it. A new cluster's node was killed just after it had put its proposal for a data key,
and the store servers were then restarted at other addresses. The node refused to start, and asked for a rebuild, although there was no catalog yet.
With the addresses unchanged, it started. No data was at stake.

## Cause

A proposal counts as data, so the servers had announced themselves. An announcement was kept under its address, so the old one stayed, and looked like a server that the registry omits.

## Fix

An announcement is kept under the server's name, so a server that has moved replaces its own. A node still compares addresses, since an empty server may have taken a name.
If such a server is retired in that same gap, or is emptied as well as moved, its announcement still stays. Since [NEW-496](NEW-496.md), that does no harm.

## Test

    go test ./internal/registry -run TestAServerThatHasMovedReplacesItsAnnouncement

Since [founding](../founding.md) became a step of its own, an announcement stops no node.

It fails without the fix. The case with real processes was run again twice, and passed.

## Cost

An announcement's key and value have changed places. They are read only until a registry has a data key.

## Review

Somebody who did not write the fix read it, ran nothing, and found no fault. An empty server announces nothing, so it cannot replace
the announcement of one whose name it has taken. Two servers that have one name and both hold data now share one announcement,
so a node sees only the one that announced itself last.
