# KD-56. An emptied store server can still be filling after 60 s (open)

## How it showed

The check of the promises found it. It showed once, on a saturated machine, and not in the next run.

## Cause

It is not known. By reading, the limit on a busy node's moves does not apply to packs that lack copies. Their copying does have the lowest priority on a node's link.

## Fix

None has been tried, and it has not been reproduced.

## Test

    sudo make check-promises    # the rule service-returns

## Cost

None.
