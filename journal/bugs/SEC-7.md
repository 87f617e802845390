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

## Review

The JSON of a guest agent, which its guest controls, was not charged. An upload kept up to 16 MiB of it in decoded form, and each stream could hold 1 MiB of an unfinished message.
An upload now keeps only the text, and is charged for it. A stream that holds more than 48 KiB of a message, which a command's output never takes, is charged 2 MiB, and ends with an error if that does not fit.
`TestWhatAGuestMakesTheRouterKeepIsCharged` shows both. Up to 48 KiB for each stream is still not counted.
That has since been fixed, as [NEW-172](NEW-172.md).
