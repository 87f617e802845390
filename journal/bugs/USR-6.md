# USR-6. A preview could not tell that its visitor used HTTPS

## How it showed

A model that moved an app to Torpor as a new user would found it.

## Cause

Nothing set `X-Forwarded-For`, `-Proto` or `-Host`, and a visitor's own were passed on.

## Fix

The router sets all three, and believes only `--trusted-proxies`. See [previews](../previews.md).

## Test

    go test ./test/front ./internal/gateway/e2b -run 'TestAPreviewIsTold|TestOnlyATrustedProxy'

## Cost

A proxy in front must be named.
