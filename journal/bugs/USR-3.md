# USR-3. Some of E2B's SDKs refused the documented key

## How it showed

A model that moved an app to Torpor as a new user would found it.

## Cause

Python's SDK from 2.25 to 2.45 takes only `e2b_` and hexadecimal digits, and a token has other characters.

## Fix

A key may hold its token in hexadecimal. Tokens themselves keep their form, since stored ones must go on working.

## Test

    go test ./test/front -run TestAnAPIKeyMayHaveItsTokenInHexadecimal

## Cost

None.
