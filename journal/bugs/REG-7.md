# REG-7. A fork of an actor with a long `allow_egress` wedged that actor and its worker

## How it showed

A tenant gave an actor a list of 1,024 hosts, and asked for 100 forks. The fork got 504, and the source and its worker were of no more use.

## Cause

Each fork's record repeats the limits, so the transaction was larger than a member takes. gRPC refused it with the code that an overloaded member also uses, so it was tried for ever.

## Fix

`PlanFork` measures the transaction, and answers `too_large` above 6 MiB, before any step is taken. A message that is too large is also a final error for every other call.

## Test

    go test ./test -run TestForkingAnActorWithALongAllowListDoesNotWedgeIt

## Cost

Such an actor must be forked in several calls. A fork's transaction is built twice, which was not measured.

## Review

A second engineer saw the reproduction fail on the old programs, with 504 and then 503 for both actors, and pass on the new. It is unchanged. No fault was found by reading.
