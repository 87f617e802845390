# NEW-72. A download fails if pauses and moves keep its first byte from the client for too long

## How it showed

The check of the promises broke `moves-end-no-command`, and so promise 144, with seed 70303 on 48785f2, at a load of about 300. That was 1 of 129 cases.
A download of 300,000 bytes met two pauses and a move, which took 8 of its 10.9 s. It then got 500, "the call ran, but its answer was lost when the sandbox slept or moved".
There was no crash and no rollback, and no wrong byte.

## Cause

This is inferred from the record and the code. `fetch` in `internal/gateway/e2b/files.go` asks again when an answer is broken off.
Until the client had had a byte it did so only for `stepTimeout`, which is 10 s, and then returned the last error. The time that pauses and moves took counted against that.

## Fix

A download counts as begun once the guest agent has had its request, and not only once the client has had a byte.
From then on the router asks again for five minutes, after refusals too.

## Test

    go test ./internal/gateway/e2b -run TestADownloadOutlastsMovesThatKeepItsFirstByteBack

## Cost

If a guest agent breaks every answer off by itself, the client gets its error after five minutes, in place of 10 s.

## Review

The loop was read for a byte that is sent twice, and for a wait with no end. Neither was found: until the client has had a byte the whole file is asked for, and a pause or a kill ends the tries.
