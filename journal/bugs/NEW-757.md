# NEW-757. Newer clients of E2B's API were refused, or misled

## How it showed

A comparison with SDK 2.68, and a trial of packages that are built on it, found these.

| what the client does | what it got | now |
|---|---|---|
| It demands a key that begins with `e2b_`. | 401 for that prefix and a token | The prefix is dropped. |
| It sends the key in `Authorization`. | 401 | The key is taken from there if `X-API-Key` is absent. |
| It looks for "was not found" in a 502, to tell that a sandbox is not running. | "Its state is unknown" | The errors for a killed and a paused sandbox have those words. |
| It asks for a snapshot with `mode: 'full'`, which is the default. | 501 | A snapshot. One of files alone still gets 501. |
| A command reads `E2B_SANDBOX` and `E2B_SANDBOX_ID`. | Nothing | Both are set. |

## Fix

The id comes in a header of each call. To send it once, as `envs` are, would cost every `create` a wake, and give a fork its source's id. An older guest agent ignores the header.

Since E2B's paths now take `Authorization`, a guest could have redirected a caller of Torpor's own API to `/sandboxes/ID`, with that caller's token. Such a redirect is dropped.

## Test

    go test ./test/front -run TestE2BsAPITakesWhatNewerClientsSend
    go test ./test/e2b -run TestSDK/unharmed/inside

## Cost

Through Torpor's own API, a guest can no longer redirect to a path that begins with `/sandboxes`, `/snapshots`, `/templates` or `/secrets`, on any host.
