# A second look at security

2027-01-04. Status: a record of a review. Its fixes are in use.

A reviewer who wrote none of the code attacked real clusters as a tenant, a guest and a stranger.
The review found eight ways to reach others' actors or to exhaust a node, and three ways in which new limits hurt honest clients. All are fixed.
An admin's unread answers are still not bounded. [SECURITY.md](../SECURITY.md) lists what else is open.

    go test ./test/front ./test/distrust

## What it found

The reviewer read every route of the API. Each finding was first shown by a failing test or a measurement.
Most lay where two people's parts met. In the table, a *sandbox* is an E2B sandbox, which is an actor that was made through E2B's API.

| who | what they could do | the fix |
|---|---|---|
| a guest | Answer `307` with `Location: /v1/actors/OTHER`. Go's default client followed with its token, and deleted that actor. Our own client follows no redirects, so no test had seen it. | That `Location` is dropped. |
| a tenant, or a stranger at a public port | Ask for endless answers and read none. Each answer held 2.1 MB and was counted as 33 KB. So 200 of them took the heap of a 1 GiB node from 58 to 468 MB. | A write that waits for its reader is charged to the token's share of memory. |
| whoever had a sandbox's access token | Use it as a token for the actor: put off the timeout, and after the kill make an actor of any template under that id. If it was made from the admin's key, it could not be revoked. | An access token has a scope of its own. |
| a tenant with the prefix `b` | Call a snapshot `base` through E2B's API, and so replace the default template. Only Torpor's API had the check. | Both APIs have the check. |
| a tenant | Take 155 MB of a router's 168 through public ports, since each sandbox had its own share. | Public ports have one share for each prefix. |
| a tenant | Read others' ids in `list`'s next token, on a cluster of over 20,000 sandboxes. An id opens a public sandbox. | The token keeps only a time. |
| a stranger | Hold up signed URLs for 0.1 s with each forged one. | Requests that wait for a signature to be checked share one search. |
| a guest | Have the router read the registry for each keepalive, or the node compare 6,000 timers' names with each other. | The router's reads and the node's comparisons are now bounded. |

The listener's new limits also hurt honest clients, in three ways.

- A small node closed new connections beyond about 2,700, before their clients could write. It now has room for 10,000 connections, or 4,000
  with TLS, if it has the descriptors.
- Making room could reset a connection whose answer had just ended, and drop what the kernel had yet to send.
- A write had a minute in all, so a slow reader could be cut off while it was still reading. The minute now runs from the last byte that it
  took.

## Choices

- **We drop a `Location`, and do not rewrite it,** because clients differ over backslashes, encoded dots and the spelling of hosts. For the
  same reason the host is ignored.
- **We charge for unread bytes, and do not shrink the buffers.** Small buffers slow every download, and still bound nothing. The price is
  that a limited token with too many slow readers loses answers, where a 429 would be kinder. But an answer's size is not known when its
  request is let in. An admin pays nothing, so its unread answers are still unbounded.

## Found sound

We found nothing wrong in the guest's network (ranges, rebinding, DNS), `actor cp`, forged headers, the signatures of links, revocation
through derived tokens, `actor logs` and what spans hold. These were read, and not attacked anew. The test that searches for leaked secrets
now also looks for the key that signs tokens, an actor's own key, E2B's variables, tokens and signatures, and it also searches the pages of
metrics and status. It found none. [SECURITY.md](../SECURITY.md) has what is left open, and [deploying](deploying.md) has the verdict on a
history that was judged twice.
