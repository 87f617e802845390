# CON-12. After a few pauses, `exec` failed if its command left a large input unread for five minutes

## How it showed

A model that tested the clients found it. It ended with "the process has not read the 8 MiB that it was sent before".

## Cause

Each pause let the client queue another part, until the guest agent refused more. The client gave that refusal up after five minutes, as if it were a failure.

## Fix

The refusal is tried again for as long as it comes. It ends when the process reads, closes its input or exits.

## Test

    go test ./client/agent -run TestInputWaitsForAsLongAsItsProcessDoesNotRead

## Cost

The part is sent again every 2 s meanwhile, as before.
