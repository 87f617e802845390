# SDK-4. Under `E2B_DOMAIN`, the name from `getHost` gets 403 after a `connect` by the short id

## How it showed

A model that tested E2B's SDKs found it. Commands worked, and the preview did not.

## Cause

The SDK goes on with the id that it was given, which has no secret.

## Fix

**It is open,** and by this argument has no safe fix. The name is `PORT-ID.DOMAIN`, and after a `connect` the server chooses only the domain. A browser sends nothing but that name.

- A secret in the domain is a second label, which no wildcard certificate covers. Commands go to such names too, so they would fail as well.
- To admit the short id would open the ports to whoever reads a log or a webhook, or has a token for reading.

## Test

    KNOWN_BUGS=fail go test ./test/knownissues -run TestAPreviewOpensAfterAConnectByTheShortID

## Cost

None.
