# TEN-19. A `PATCH` that got 400 had changed the actor's limits

## How it showed

A model that tested tenants found this. It had a 17th label and a lower limit on memory, and the guest's job was killed. It is also LOG-7.

## Cause

The limits were set before the merged labels were checked.

## Fix

The labels are checked first. If the rest of the call still fails once the limits are set, as when another call adds a label in between, the answer is `unconfirmed`.

## Test

    make test TESTS='-run TestAPatchIgnoresNothing ./test/front'

## Cost

One more read of the registry, in a call that sets both limits and labels.
