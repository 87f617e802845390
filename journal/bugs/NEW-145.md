# NEW-145. Refusals came late when thousands of requests waited at one node

## How it showed

On two cores, the worst refusals came 1.04 and 1.44 s after their wait, where promise 5 allows a second. The audit's inventory called it D17. With stand-in guests, 4,000 requests that came at once caused 11,000 plans, and the last was refused 0.7 s after its wait.

## Cause

Each arrival and each refusal had the scheduler plan for every waiting actor, under the lock that a refusal needs.

## Fix

While 256 or more actors wait for a worker, the changes of those that hold nothing share one plan every 10 ms. The same 4,000 requests now cause about 600 plans, and the last is refused 0.09 s after its wait. The run with real guests on two cores has not been repeated.

## Test

    go test ./internal/router -run TestThousandsOfWaitersShareTheirPlans

## Cost

An actor that joins so long a line is considered up to 10 ms later.

## Review

It held, and its test fails without the fix.
