# Quorums are arguments, and the registry has a type for each subject

2027-01-08. Status: in use.

Five values in a context set the store's quorums, so any call that inherited one silently got another guarantee. `registry.Registry` had over 140 exported methods.
A caller now names a `store.Quorum`, and each subject of the registry has its own type. No behaviour was meant to change, and nothing was timed.

    go test ./internal/catalog ./internal/storage/store/replica ./internal/registry

## Quorums

| option | outcome |
|---|---|
| A further parameter of `Put`, `Read` and `Objects` | It was not built. The compiler would check every wrapper, but each call for a pack would pass a quorum that means nothing to it. |
| `store.Under(st, q)`, which returns the same store with that quorum | It is in use. Inside `replica` the quorum is a plain argument. |

The cost is that a type which wraps a replicated store must pass `Under` on, and the compiler does not check that. The collector's `hotOnly` is the one wrapper that needs to.

We guessed that only puts and listings used the quorum. The compiler showed that a read does too: before it calls an object missing, it may list the servers.
`SkipSilent` around `MarkFormat` had no effect, since the listings inside a put or a look always skip silent servers, so it has gone.

## The registry

Twelve new types each hold only the connection, as `Timers` and `Tokens` already did. A node and a router need several at once, and `Serving` gathers those.
A package for each subject was not tried. Their transactions span one another's keys, so the keys and the codec would have had to be exported.
