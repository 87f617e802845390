# NEW-400. A client could forge the runtime's headers with an underscore

## How it showed

A tester noticed that `Torpor_Seq` reached the guest, and the reviewer of the request path tried it on Python's `wsgiref`. The application saw
`1,999` as its `Torpor-Seq`, and a `Torpor-Timer` on a request that no timer had made. That breaks promise 79.

## Cause

`Scrub` knew the runtime's headers only by their hyphens. WSGI and CGI servers give both spellings the same name.

## Fix

`Scrub` takes an underscore for a hyphen when it looks for the runtime's headers. Other headers with underscores pass as before.

## Test

    go test ./internal/node/peer -run TestScrubTakesAnUnderscoreForAHyphen

On a real cluster, forged headers of three names reached the guest before the fix, and none did after it.

## Cost

Headers named `Torpor_*`, `Idempotency_Key` or `Server_Timing` no longer pass, in either direction.

## Review

The first reviewer wrote the fix. A name with a dot, which PHP also turns into an underscore, still passes.

A second reader ran nothing, and found no way past `Scrub` with underscores, in any case of letters or mixed with hyphens.
The gateway and the node both use that one function. The name with a dot is [NEW-513](NEW-513.md).
