# USE-3. A retrying client missed a rollback that followed one that it was told of

## How it showed

A model that tested the clients found it. After `state_lost`, another program rewound the actor, and the next calls succeeded.

## Cause

The refusal made the client forget the count, so its next call expected none.

## Fix

Before it returns the refusal, the client reads the count and remembers that. If the read fails, it keeps the old one, and is told again.

## Test

    go test ./client -run TestARetryingClientIsToldOfARollbackJustAfterAnother

## Cost

One GET for each `state_lost`.

A client whose first call got `already_ran` remembered no count either. It now reads it in the same way.
