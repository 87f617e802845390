# CLI-10. The Go client took refused input for delivered

## How it showed

`Run` succeeded, and the command had 16,711,680 of its 16,777,216 bytes.

## Cause

The guest agent refused a part, and that answer was lost. The client counted every lost answer as a success.

## Fix

Each input has a random name. If its answer's status is lost, the client sends it again as `Resend`, and the guest agent drops it if it has taken that name. The router does the same for E2B's `sendStdin`. A name serves where an offset would not, because the SDK's calls know nothing of each other.

## Test

    go test ./client/agent
    go test ./internal/agent -run TestAnInputThatIsSentAgain

## Cost

The protocol has a new call and a new header. The guest agent keeps up to 32 KiB for each process. With an older guest agent, or for a part that was refused after 4,096 others, such a loss is an error.

## Review

A second engineer saw the reproduction, with its changed fake router, fail with the old code. That change only passes the status through a channel, to end a data race, so the test is as strict.
