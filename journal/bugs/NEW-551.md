# NEW-551. After a wake, an epoll inside another could lose an edge

## How it showed

The reviewer of [NEW-261](NEW-261.md) found it by reading, and then showed it in a real actor. That fix caused it. An edge-triggered epoll
watched a second epoll, which had unread events when the actor slept. After the wake, an event on another of the second epoll's descriptors
gave the first no edge, so a program that waited for one hung. With no sleep, it gave one.

## Cause

A restore puts idle descriptors on their epoll's ready list, to be checked later, and since NEW-261 it tells nobody of that. gVisor passes
a notification on only if its descriptor is not on the list yet. A check of the list stops at the first ready descriptor, so the idle ones behind it stayed.

## Fix

Patch 0205 marks a descriptor that a restore has listed in silence. Its next notification is passed on, though it is on the list.

## Test

    go test ./test -run TestAWakeLosesNoEdgeOfAnEpollInsideAnother

Its case `restored` failed without the fix, and its control passed.

## Cost

There is a new sandbox build. The mark is not part of a checkpoint.

## Review

A second helper read the patch beside gVisor's ready list, and ran the four tests of edges in real sandboxes. Nothing was found.
The mark can only add one notification, for a real event, and each restore sets it anew. The new test has no clock.
