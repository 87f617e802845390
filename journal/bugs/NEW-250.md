# NEW-250. A guest's error of 1 MiB became 6 MiB that the router did not count

## How it showed

A reviewer of [NEW-181](NEW-181.md) saw it in the code. In a test, a stream that was charged 48 KiB ended with a frame of 6 MiB. The router holds that for as long as its client does not read.

## Cause

The router writes a stream's last frame again, and JSON takes six bytes for each `<`. The refusal of an input was written again in the same way.

## Fix

The router keeps 64 characters of the error's code, and 6,000 of its message. That fits in the 48 KiB that every stream is charged.

## Test

    go test ./internal/gateway/e2b -run TestAGuestsErrorStaysWithinWhatItsStreamIsCharged

## Cost

A longer message is cut.

## Review

The test fails without the fix. No character takes more than six bytes in JSON, so the frame stays under 37 KB.
The other answers of a guest are passed on as they came, or cut to 300 characters.
