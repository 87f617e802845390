# STR-1. One rotten bit in one store server's index stopped every node

## How it showed

A model that tested the store found this. With one bit flipped in a row of `129.idx`, both nodes exited with "the registry is behind the catalog", and neither a start nor a rebuild worked.

## Cause

A listing of objects is the union of the keys in each server's index, and a row has no checksum. The catalog's end, the data key, the format and the closures were all judged by bare names.

## Fix

The listing itself now proves a name that only one server has, so every reader of names is covered. The server must show a needle with that key, even a damaged one. A row counts as rotten only if it was the same before and after the question. If it went meanwhile, the listing is made again, so that an object which is moving is not missed.
If the server cannot answer, the name stays, since it may be the catalog's true end. `ObjectsOnDisk` still believes rows, but a false one there only marks a server as ahead, which deletes nothing.
We did not check every row in the server: that would read each needle's header at every listing.

## Test

    go test ./internal/storage/store/replica -run TestARottenRowOfAnIndexIsNoObject

## Cost

Two calls for each name that one server alone lists, once in each process. While two of three holders are down, a process's first listing has the third read every object.
