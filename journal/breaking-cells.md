# Breaking the cells

2027-01-10. Status: a record.

A tester who wrote none of [the cells](cells.md) used two real ones from the manual, each with two lone routers, and then failed their parts.
No data was lost, no call ran twice, and no tenant reached another's. One hang was found and mended: a stream at a frozen router.

    go test ./internal/front -run TestAStreamAtASilentRouter

## The hang

A client leaves a frozen router, because it probes that router. Behind a front its probes reach only the front, which let a stream outlast any silence.
Six commands of 4 s ran through a front from the TypeScript client, and one of the cell's routers was frozen for 30 s. Three hung until the thaw. With no front, none was late.

The front now breaks off such a stream once another router of the cell is ready. The same commands then took 9.5 s at most, with their output whole.
While no router is ready a stream still waits, since E2B's SDK would lose its handle, and gain nothing.

## What held

The machine's load was about 55.

| tried | result |
|---|---|
| the command line, the TypeScript client, E2B's SDK and previews | They work. The SDK also ran by a domain, with TLS on both sides of the front. |
| a file of 80 MiB, a body of 60 MiB, 5 MiB on an upgraded connection, and 100 pipelined requests | Each came whole, and in order. |
| a refusal during a large upload | All 36 arrived as the cell's own 403, 404 or 413. |
| four restarts of routers under load | With SIGTERM, 3,617 calls got 200 and ran once. With SIGKILL, 26 of 1,729 got `unconfirmed`, and none ran twice. |
| a frozen cell, at an old front and at one that had just started | Its calls got 504, 503 or 429, and none ran after the thaw. The other cell's did not wait. |
| two fronts that create one tenant, or two that overlap, 30 times | One got 201 and the other 409. No run reached the narrow race, which only the unit test has. |
| a move by the manual's script, and a restore | A file and a guest's memory were the same after the move. After the restore, old tokens got 401 and new ones worked. |
| a revoked token, and a revoked token of the front's | The first got 401 at once. With the second, known tenants were served and a new one got 503. |
| a forged `X-Forwarded-For` and `X-Forwarded-Proto` | The guest got the true ones. |
| 150 abandoned streams and uploads, and a front that is killed | No descriptor was left. An upgraded connection and an answer of HTTP/1.0 got a reset. |
| 5,000 tenants, and 32 clients that ask for unknown previews | The front and the busiest member took a fifth of a core each. |

With those tenants and no flood, the front added 0.25 ms to a median of 2.1. The Python client was not run.

## Where a front differs from a router

About 60 odd requests and answers were sent both ways, and compared. These differences are left as they are.

- A visitor's own credential that ends in `@` and a cell's name is taken for `TOKEN@CELL`. The preview then gets that cell's "not found", or the guest gets the credential without its end.
- A token that cannot be read gets 400, and not 401. A body with a malformed chunk gets 504, and not 400. `CONNECT` is refused.
- A preview's path that begins with `//` is encoded afresh if it has a character such as `|` or `"`, and `%2f` in such a path becomes a slash.
- A header that `Connection` names is dropped, even one of Torpor's. So is a second `User-Agent`. `Content-Length: 0` may be added or dropped.
