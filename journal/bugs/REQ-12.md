# REQ-12. A reboot answered that a command had started, though it never listened

## How it showed

The command hung before it listened, and a neighbour wanted the worker. The reboot answered `"started": true`.

## Cause

The resume that follows a reboot tried the port only if the latest wake had been the boot. The guest had been frozen and thawed since.

## Fix

That resume now always waits for the port (`peer.Request.AwaitPort`).

## Test

    go test ./test/requestpath -run TestARebootDoesNotSayStartedOfAGuestThatNeverListens

## Cost

A message between nodes has one more field.

## Review

A second engineer read the node's part, and found no hole. No new attack was run. The reproduction is unchanged but for its mark.
