# NEW-180. A test's S3 gateway could choose a port that was taken

## How it showed

A whole run of `make test` failed in `TestAStalledChangeAndItsReverseKeepTheDataKey/bucket`. The gateway had ended with "address already in use".

## Cause

This was a fault of the tests. `storetest` chose a random loopback address and random ports, and took them to be free.
Another program of the machine listened on one of those ports on every address. Each start of a gateway had a chance of 8 in 3,000 to meet it.

## Fix

`storetest` binds each port first, and chooses again if one is taken. It does so for store servers too.

## Test

    go test ./internal/storage/store/storetest -run TestAnAddressAvoidsAPortThatIsTakenOnEveryAddress

## Cost

None.
