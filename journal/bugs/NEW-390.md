# NEW-390. `torpor ready` passed while an empty store server had a lost one's address under a new name

## How it showed

The reviewer of [NEW-315](NEW-315.md) found it. Three of four store servers were replaced in turn by empty ones with the same addresses and new names, each after `torpor ready` had passed.
An actor and its template were then gone for good.

## Cause

A server with a new name counted as one that is added, and got no mark of filling. It also answered for the lost server, which so seemed to serve.

## Fix

An empty server that enrols at a listed server's address leaves a mark of filling (`register` in `internal/admin/enroll`).
The mark goes on the one whose name sorts first, because the nodes ignore the other, and would never take its mark off.
The lost server stays listed, and its retirement could hang, which is [NEW-354](NEW-354.md).

## Test

    go test ./internal/admin/enroll -run TestAnEmptyServerAtAListedAddressLeavesAMarkThatNodesSee

It fails without the fix. `deployed_ready.py renamed`, in `test/scripts/testdata`, plays the case on a real cluster. It passed its one run with the fix.

## Cost

After such a replacement, `torpor ready` waits for repair.

## Review

Somebody who did not write the fix read `register` beside `SetServers`, ran nothing, and found no fault. With three names at one address,
the mark still goes on the one that nodes see. It is made before the new server is listed, so a crash between the two does not lose it.
Addresses are compared as text, so the fix does not cover a new server that spells the lost one's address in another way.
