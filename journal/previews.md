# A preview's headers

2027-01-10. Status: in use.

A preview went through the same code as Torpor's own API, which took some of an app's headers for its own. So one visitor could get another's answer.
Under a guest's own name, Torpor now takes only its own tokens and the headers that begin with `Torpor-`, and adds what any reverse proxy does.
The cost is that a caller under that name has no safe retry, and that an operator must name the proxies in front.

    go test ./test/front -run Preview

## The request id

Nothing here was timed. Only the last option was built.

- **Mix the visitor's cookies and `Authorization` into the id.** An app may know its visitors by any header, so some would still share an answer.
- **Mix in every header.** A retry with another trace id then runs twice, which is all that the id was for.
- **Pass the header on, and make up the id.** The app does with its key what it would anywhere else. The node needs one flag for that, `Request.Preview`.

By the headers `E2b-Sandbox-Id` and `E2b-Sandbox-Port`, the key is still the request id. No browser can use that way, and programs rely on its retries.

## Tokens

A value is Torpor's if it has this cluster's signature. The old test for `Authorization` asked whether the token was good, so it passed an expired one on, and could wait for the registry.

The filter of redirects protects a caller's token. It took an app's own `X-API-Key` for one, and also ran for callers that had none: a redirect to another sandbox's preview, or to any site's `/v1/tokens`, was dropped.
It now runs under a guest's own name only if the request had a token of Torpor's.

A cookie was dropped if the word "domain" was anywhere in its attributes, as in `Path=/domains`. Now only one for another host is.

## Whom to believe

The first guess was that `--tls-ends-elsewhere` means a proxy, whose `X-Forwarded-For` can be believed. But it is also given for a private link, and by `torpor up --netns`, where any client could then forge its address.
To believe loopback has the same fault. So `--trusted-proxies` lists them, as nginx and Caddy have it, and the guest gets one address: the last that is no proxy's.

## A sandbox that is gone

Its preview got 403, so that a caller with no token could not learn whether it exists. But the secret in a name cannot be checked once the sandbox is gone, and a visitor was asked for credentials.
It now gets E2B's 502. Whoever knows an id's 100 random bits can so learn whether that sandbox lives.
