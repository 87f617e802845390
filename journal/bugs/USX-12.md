# USX-12. Three slips succeeded, and gave more than was asked for

## How it showed

A model that tested a new user's work found them: `fork ... --privileged false`, `--memory 1,5GiB` and `token create --ttl 0s`.

## Cause

The word was taken for an id, the comma was dropped, and zero meant no flag.

## Fix

Each is refused. A comma may still part thousands.

## Test

    make test TESTS='-run TestSlipsAreRefused ./test/clients'

## Cost

None.
