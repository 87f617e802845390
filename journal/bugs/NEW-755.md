# NEW-755. A pause that met a crash undid another pause, which had succeeded

## How it showed

A reader of [NEW-613](NEW-613.md) suspected it, and a test showed it in two ways. A pause marks the sandbox, meets a crash, and takes its mark back.
Meanwhile a pause with `keepMemory: false`, which reports no crash, got 409 "paused already", or 204 if a call had resumed the sandbox in between. The sandbox was then running.

## Cause

The first pause took its mark back unless a client had connected, or been told of the crash. The second pause does neither, and nor does `autoResume`.

## Fix

Each pause that makes the mark, or that may succeed in spite of a crash, writes a random number beside it. A pause takes back only a mark that still has its own number.
Otherwise it answers 504, and the sandbox stays paused.

## Test

    go test ./internal/gateway/e2b -run TestAPauseThatMeetsACrashDoesNotUndoAnother

## Cost

A pause with `keepMemory: false` of a sandbox that is paused already writes to the registry once more.
