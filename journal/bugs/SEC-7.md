# SEC-7. Seventy small bodies of JSON took a router to 2 GiB

## How it showed

Each body had 349,000 empty objects in 1 MiB.

## Cause

A body counted as its bytes, and not as what it was decoded to.

## Fix

`httpx.ChargeJSON` charges the token for three more copies of the text, and 256 bytes for each value, before either API decodes it.

## Test

`go test ./test/hostile -run TestSmallJSONCannotFillTheNode`

## Cost

A token can have fewer large bodies of JSON in progress.
