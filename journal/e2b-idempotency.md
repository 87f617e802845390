# E2B's idempotencyKey, and the retention of paused sandboxes

2027-01-10. Status: in use.

Both got 501, so a create whose answer was lost could not be repeated, and a paused sandbox was kept for ever.
A key now leaves a small row, from whose seed the ids follow. A retention is one more timer that waits for both clocks. A call with a key costs two more writes.

    go test ./test/front ./internal/registry -run 'IdempotencyKey|TestOnlyAPausedSandboxHasAnExpiry|TestARetention'

## The key

Nothing here was timed. Only the last option was built.

- **Derive the id from the key, and store nothing.** A repeat after a kill would make that id again, and its old access tokens would work. Two calls at once could also each delete what the other had returned.
- **Store the answer,** as E2B does. One of 100 forks has about 50 KB, mostly tokens, and a tenant could fill the registry with them.
- **Store a seed and the outcome.** A repeat derives the ids, and describes those sandboxes anew. It differs from E2B in that the repeat of a create whose sandbox is gone gets 409.

If the router dies in between, the key stays spent, and repeats get E2B's 409 and later its 422. To take the attempt over would need a fence, since the first router may only have stalled.

Rows are named by the day of the service clock, so that no wall clock can end them early. Each new row deletes the old ones of its shard, which needs no sweep.

## The retention

The first plan was to build it on an actor's expiry. But Torpor's own API can set that too, and either would overwrite the other.
Nothing is written when a timeout pauses a sandbox. So that retention's timer is set together with the timeout, and moves in the same transaction.

## Python's SDK

Version 2.68.1 was run from its source, with its own tests of sandboxes, of the API and of secrets, sync and async. A stand-in over `httpx` took the place of its Rust transport.
The tests that call hosts on the internet were left out. Of 413, 401 passed, and 404 once two messages had E2B's words. Of the 333 about sandboxes, 324 passed.
An earlier run, before any of these fixes, had passed 294 of a somewhat different 347.

Six failures are options that get 501: `mcp`, `httpsPorts`, and a snapshot of files alone.
One comes and goes: it types ahead of a shell, and the terminal echoes a letter just before the line that it looks for. No byte was lost in the ten such failures that were read.

Two count three events for a new file, where we give a creation and a write. E2B's third is its change of the owner, which our upload makes before the file has its name.
