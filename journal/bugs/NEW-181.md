# NEW-181. A field of the guest agent's own protocol reached E2B's clients

## How it showed

The check of the promises broke the rule `moves-end-no-command` in 7 cases of 281. A command's stream ended with `{"release":true}`, and not with `{}`. No output was lost.

## Cause

The fix of [CLI-5](CLI-5.md) has the guest agent ask for a release in its last frame. The router passed that frame on as it was.

## Fix

The router writes the last frame again, with only its error.

## Test

    go test ./internal/gateway/e2b -run TestASmallStreamIsReleasedOnlyIfTheGuestAgentAsks

## Cost

None.

## Review

The test fails without the fix. An error keeps its code and its message. But to write it again could make it six times as large, which is [NEW-250](NEW-250.md).
