# NEW-451. A store server's announcer inherited its operator's secrets

## How it showed

The suite found it, in its first run of the system tests after the fix of [NEW-301](NEW-301.md). A bucket's password from the operator's environment was in that of each announcer. Nothing that a member starts may have it.

## Cause

The new second process of `torpor store` inherited the first one's whole environment.

## Fix

The announcer starts with an empty environment. It reads all that it needs from a pipe.

## Test

    go test ./test/distrust -run TestSecretsStayWhereTheyBelong

## Cost

None.

## Review

The reviewer only read it. The announcer is started by its path, reads its orders from the pipe, and its command reads no variable. Nothing was found.
