# NEW-803. A tenure took the random number of a wrapped key for a claim

## How it showed

It was found by reading. A lone node on a bucket begins its tenure above every claim of its generation.
One wrapped key in 8,192 has a number that looks like such a claim, and so does one part of a sandbox build in 8,192.
The node then skipped up to all of the generation's numbers, and in the worst case would not start without a forced rebuild.

## Fix

Only the kinds of object that hold a claim count. We read every other use of an object's generation, and each already chose its kinds.

## Test

    go test ./internal/catalog -run TestATenureCountsOnlyTheCatalogsOwnClaims

## Cost

None.
