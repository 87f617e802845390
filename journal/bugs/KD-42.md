# KD-42. A revoked API key's long id still opens a sandbox's ports

## How it showed

A model that read the design's entries listed it. It is also KE-15. Over HTTPS, the id opens the ports while any other key that has connected is good.

## Cause

All keys are told the same secret: see [the design's entry](../e2b-domain.md).

## Fix

**It is open.** A secret for each key was built, and the test then passed. It was taken out, because two keys then know one sandbox by two ids, and a stored id's previews die when its key expires.
`docs/e2b.md` promises that they do not. The SDK goes on with the id that it was given, so no answer to `connect` can mend that.

The holder of a revoked key, and a program that has stored the id and changed its key, send the same bytes. So any fix ends that program's previews too.
The narrowest would change the secret only when a key that has been told it is revoked. That has not been built: it needs a stored epoch, and `list` and `getInfo` tell the secret without recording to whom.

## Test

    KNOWN_BUGS=fail go test ./internal/gateway/e2b -run TestARevokedKeysLongIDOpensNoPort

## Cost

None.
