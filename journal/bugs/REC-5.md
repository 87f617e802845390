# REC-5. A request that never reached its guest got `already_ran`

## How it showed

A model that checked a record of clients found this. A pause cut twelve concurrent requests, three of which still waited for room in the guest's backlog.

## Cause

A concurrent request's id is spent before it has a connection, and an entry with no kept answer meant that it had run.

## Fix

The ledger marks a request that ends with no connection, after a reboot too. Its repeat gets `rolled_back`, and is told that it never reached the guest. It is not in `lost`, since nothing was undone.
We did not deliver the repeat: the first answer has said that the id is spent.

## Test

    go test ./internal/router -run TestARequestThatNeverReachedItsGuest

## Cost

None. A ledger's entry has a new value in its last byte.
