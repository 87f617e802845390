# NEW-207. A disk that failed to take an image kept a lowered actor out of RAM for good

## How it showed

A review of [NEW-100](NEW-100.md) found it by reading. If a guest's image could not be written, the node tried the same again every 30 s. The actor that needed its RAM waited for as long as the guest stayed busy.

## Cause

A guest was unloaded only if the node's own count said that the disk had no room. A disk can also be broken, or too slow, or filled by something else.

## Fix

A waiting guest that cannot be parked is unloaded at once, which writes no image.

## Test

    go test ./internal/node -run TestAGuestThatCannotBeParkedIsUnloaded

It failed before the fix. It tests the decision, and has no real disk.

## Cost

Such a guest comes back from its packs, which is slower.

## Review

It was read, and not run again. A parking that was cancelled does not count as a failure. No fault was found.
