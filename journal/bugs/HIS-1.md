# HIS-1. After a rewind, a request that the guest had finished was to be run again

## How it showed

A model that checked its record of clients' requests against the promises found it. A concurrent request was open at a snapshot, and was then answered. The rewound guest finished it, and its repeat was told to use a new id.

## Cause

The rewind replaced the snapshot's entry, which said that it held a part of the request, with the head's.

## Fix

The rewind first reads the snapshot's ledger, and such a request stays undone in part.

## Test

    go test ./test/backup -run TestARequestThatIsOpenAtASnapshot

## Cost

Each rewind reads about 70 bytes for each request of its snapshot.
