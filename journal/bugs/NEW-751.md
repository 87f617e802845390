# NEW-751. A second snapshot or fork under one name kept the old state, and reported success

## How it showed

Two testers found it. `torpor actor snapshot work nightly` exited with 0 on each night, and the template had the first night's files.

## Cause

A call had to be safe to repeat, and had no id. So anything of that name from the same source was taken for its first try.

## Fix

The call takes an `Idempotency-Key`, which is made up and returned if it is absent. Each copy keeps a hash of that key and of what was asked for.
A name that is taken is a `conflict`, unless its copy has the same hash. So a key that is used again for other names or limits is no repeat either.
A retrying client draws one key for all its attempts. E2B's `createSnapshot` had a rule of its own for this, which is deleted.

The Go client of older versions repeats these calls with no key. The random number that it sends in `Torpor-Attempt` stands for one, so its retries still succeed.
A second call of that same client is still taken for a repeat, as its documents said. Each run of its command line is another client.

To replace the old copy was the other choice. A fork is an actor with work of its own, and a snapshot may have actors, so that would lose data.

## Test

    go test ./test/front -run 'TestOnlyARepeatOfTheSameCall|TestTheClientRepeatsAFork'

## Cost

A fork's record is 10 or 11 bytes longer. A plain HTTP client that repeats the call must send its own key, or take 409 for "it may be mine".
