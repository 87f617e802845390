# INP-3. E2B's `files.write` over an existing file did not give it to the user who wrote

## How it showed

A model that tried ordinary inputs found it. A file of root's that `user` had written could not be appended to by `user`'s next command.

## Cause

An upload always kept the old file's owner. E2B's server gives the file to the writer.

## Fix

An upload that has come through E2B's API changes the owner, which clears a setuid bit as on Linux. Any other keeps the owner, as before.

## Test

    go test ./internal/agent -run TestOnlyAnUploadThroughE2BTakesAFileFromItsOwner

## Cost

None.
