# NEW-483. A rebuild listed a store server that had moved at its old address, and then failed

## How it showed

The third tester of the operator's tools found it. The store servers moved while no node ran, and the registry was then lost. A rebuild that was given the new addresses
read the catalog, and failed every time with "too few store servers serve". No data was lost. That breaks promise 188.

## Cause

The catalog never heard of the move, and the servers did not enrol in the emptied registry, since their notes said that they had enrolled.
The rebuild then put the catalog's addresses in place of those that it had been given.

## Fix

A rebuild learns the name at each given address from the servers' announcements, the registry and the servers' lists. It lists each server at the address
at which it was given or has announced itself. See [NEW-480](NEW-480.md), whose fix this is a part of.

## Test

    go test ./test/scripts -run TestARebuildFindsServersThatMovedWhileNoNodeRan

## Cost

If no list has the server at its new address, its entry keeps its old `--machine`, and has no folder. Nodes on its machine then read it over the network.
To correct that, delete the file `enrolled` in its folder, and restart it.

## Review

It was reviewed with [NEW-480](NEW-480.md#review).
