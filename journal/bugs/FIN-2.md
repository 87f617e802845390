# FIN-2. After a stall, a fenced incarnation held and refused a router's requests

## How it showed

A model that recorded clients found it, in [the last records](../last-record.md). A node was frozen for 20 s, and its actor was rewound and went on elsewhere.
After the thaw, some of that actor's requests were refused for over two minutes, with "stored data is damaged: pack not found", though it was well.
The node's stop then waited for it, and said that it could not be saved.

It needs no rewind. If the guest is in a long request at the stall, each request through a router that remembers the old holder gets "the actor was busy with earlier requests".
That happened to 4 requests of 4 in each of two runs, and to none of 4 if no request was in progress. It lasts for as long as the old request, which may be an hour.

## Cause

A node learned of a fence only when it confirmed, delivered or committed, or when a router brought a later fence. A guest in a long request leads to none of those.
Nor does one whose save fails before its commit, because the collector has deleted the packs that it builds on.
What a router remembers has the old fence, and a refusal does not make it forget.

## Fix

The node confirms the incarnation when a request that was sent from memory has waited for a second, or half of its wait, and while saves meet damage. It asks at most once a second.
Only the actor's own goroutine acts on the answer, since the fence may be that of its own release. The waiting requests are then turned back, and their routers find the new holder.

To have the router forget after a refusal was the other way. That leaves one wrong refusal for each router, and the save that never ends.

A fenced guest in a long request for which nothing waits still keeps its RAM until it answers. Nothing of it gets out.

## Test

    go test ./internal/router -run 'TestAFencedIncarnation'

## Cost

An actor whose requests wait costs one check of the node's log a second, or one read of the registry on a node with no log.

## Review

A second model found one case that the fix had left, [RZN-1](RZN-1.md), and no way to end a healthy incarnation.
It kept requests waiting on 8 actors through 88 pauses, moves, forks, reboots and rewinds, a drain, and a registry that was frozen for 2 s and for 12 s. No incarnation failed, and only the reboots and rewinds counted as rollbacks.
A node used a tenth of a core during the long freeze. The router's tests also pass if the node asks every millisecond, for any request that waits. A rebuild and a crowd of thousands were only read.
