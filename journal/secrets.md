# Keys that a guest can use and cannot read

2027-01-05. Status: in use.

A coding agent needs API keys, and whatever a guest holds is also in its checkpoints and its forks, and within reach of whatever the model runs.
So the node ends the guest's TLS for the hosts that have an egress header, and adds the key there. Each scope of token has secrets of its own.
On a busy machine that adds about 1.5 ms to a request, and halves the speed of a download.

    go test ./test/secrets -run '^$' -bench Cost -benchtime 1x -v

[docs/secrets.md](../docs/secrets.md) says how to use it. Only the options that have figures below were built. The others were rejected by reasoning.

## Where the key is added

| option | for | against |
|---|---|---|
| The guest calls a plain URL on the node, such as `http://169.254.7.1:PORT`. | It needs no authority. | Every program needs a base URL. git remotes and the URLs in lock files have none to set. E2B's rules cannot be served so. |
| The guest is given `HTTPS_PROXY`. | Many programs know it. | The node must still end TLS. Node's `fetch` ignores the variable, and it would draw in the other hosts too. |
| The node swaps a placeholder for the key, wherever it finds one. | It also works for a key in a query or a body. | The guest chooses where the key goes. It can put the placeholder in a field that the server stores and shows. |
| **The node ends TLS for the named hosts, and sets a named header.** | Programs need no change. The operator chooses the one place for the key. | The node parses hostile HTTP, and guests must trust an authority. |

## One connection for one

The usual reverse proxy has a pool of connections, and dials for itself. That would need a second copy of the egress rules, of the bound on connections and of the gate.
Its pool would outlive an incarnation, and Go's `Transport` repeats some requests by itself.

Instead the network dials as it always does, and only then hands both ends to the proxy. The proxy writes to a pipe, which the flow's ordinary `send` reads.
So every byte that leaves, the node's own TLS handshake too, passes the gate by the same code as before. `http.ClientConn` has no pool and repeats nothing.
When the server closes an idle connection, the proxy closes the guest's, so that the guest's own pool stays right.

The price is HTTP/1.1 only. With HTTP/2, one connection could hold many requests, and the bound on connections would no longer bound the node's memory.

## Whose secret it is

| option | what goes wrong |
|---|---|
| A secret's name counts as an actor's id, as a snapshot's name does. | A token for the prefix `a` owns the operator's `anthropic`. |
| Names are shared, and each secret records who set it. | A tenant makes `anthropic` first, and aims it at its own host. When the operator later sets that name, the tenant's header resolves to the operator's key. Closing that needs a check at each use, and tenants still collide on names. |
| Each secret lists the hosts that it may go to. | That stops the aiming, but not one tenant from spending another's key. Every host is also written twice. |
| **Each scope of token has its own names, and a header records its owner.** | An admin has to name the owner to see a tenant's secrets. |

With the last, the whole rule is one condition in `LimitChange`: a token that is not an admin's may write a header only if it is its own, or is in force already.
`PUT`, `PATCH` and E2B's `updateNetwork` all go through that, and forks and snapshots only copy what is in force.

E2B's rules often have the key itself as their value. To make a hidden secret for each would need a count of the forks and snapshots that use it.
So such a value is encrypted in place, in the actor's record, with its host, name and owner as additional data. It goes when the last copy of the record does.

## No cache

The node reads the secret from the registry for each request. With a cache, a deletion would hold only after some seconds, and never on a node that is cut off.
The read shares its batch with the confirms, and the request needs one of those anyway. So it at most doubles a request's reads, and adds one round trip.

## The authority

Its key is derived from the data key, and its certificate is signed deterministically. So every node has the same bytes, with nothing stored, after a restart or a rebuild.
The join secret would have been the obvious source, but it can be changed, and a sleeping guest's trust cannot. For the same reason the authority cannot be replaced.
Whoever has its key already has the data key, and so every guest's memory.

The certificate goes into every template, because E2B gives rules to a sandbox of the warm `base`, whose processes have started long before.

**Wrong guess: that `NODE_EXTRA_CA_CERTS` costs nothing.** We first set it in every template. It makes an older Node parse all of its own roots at each start:

| `node -e 0` | without the variable | with it |
|---|---|---|
| Debian's Node 18 in an actor, wall time at a load of 100 | 385 ms | 506 ms |
| Node 20 on the host, processor time | 31 ms | 55 ms |
| Node 24 on the host, processor time | 34 ms | 34 ms |

Every `npm` and `tsc` of every actor would have paid that. Now only a guest that boots with egress headers gets the variable.
Debian's Node reads the system's bundle, so `base` needs none. What is left is a Node from nodejs.org in an actor that gets its first header after its boot. That needs the variable set by hand.

## What a hostile guest can try

| attempt | answer |
|---|---|
| It names another site in TLS or in `Host`, at an address that serves many. | The name comes from the made-up address that the guest connected to. The other two must agree with it. |
| It sends `GET x:https://evil.test/`. Go parses that as an opaque URL with no host, and would write `GET https://evil.test/`. | The target must begin with a slash. |
| It sends both `Content-Length` and `Transfer-Encoding`. | net/http parses the request, and writes it with one framing. |
| It sends a `GET` with a body that the server ignores, so that the next request, with its key, becomes the body of a smuggled one. | The connection ends after such a request. It also ends after any body whose answer is 300 or above. A server that ignores the body of a `POST`, answers 2xx and keeps the connection is still open to this. |
| It sends `TRACE`, or asks for it by a header that overrides the method. | The node refuses it. A token cannot add such a header either. |
| It names the key's header in `Connection`. | The key is added after those are removed. |
| It upgrades to HTTP/2, or goes on after an upgrade that the server has declined. | Only a WebSocket may be asked for, and only a 101 ends the parsing. |
| It has the server send something that is not HTTP, to see it quoted in an error. | The guest gets a closed connection, and nothing is logged. |

net/http's client logs, through the global logger, any bytes that a server sends unasked. Those could repeat a key, so `logging.SetDefault` drops that message.

We do not search responses for the key. A server that echoes can also compress or encode, so a search would promise more than it could keep, and it would hold back a stream.

## What a reviewer found

Someone who wrote none of this attacked it as a guest and as a tenant. Each row has a test that failed before its fix, in `headerproxy/attack_test.go` or `TestAccept`.

| attack | what happened | now |
|---|---|---|
| The guest hides the head of a request in the body of a `POST` that the server refuses unread. | The next request became that one's body, and the guest read its key from a page that echoes only bodies. | The connection ends after a body whose answer is 300 or above. |
| A tenant's server adds a certificate full of URIs to a sound chain. | Each connection held 13 MiB, which is over 3 GiB for a guest's 256. A bound of 32 KiB alone would still allow 1.5 MiB. | A handshake may have 32 KiB, and its certificates 64 URIs. |
| The guest sends requests on many connections at once. | All of them read secrets at once, in the batches that carry other actors' confirms. | Eight of a guest's connections read at a time. |
| The guest writes `X_HTTP_Method_Override` or `Transfer_Encoding`. | They reached the server, and one of the CGI kind reads them as the real headers. | The node refuses them. |
| A token adds `X-Forwarded-Host` as a header of its own, beside another owner's key. | It was accepted, although the node removes that header when the guest sends it. | The name is reserved. |

To close the connection after every `POST` would end the first attack for all servers. We did not, since each call to a model would then need a new connection.
Reading found no way to skip the gate, to aim a key at another host or port, to get one into a log, or to make the authority sign for another name.

**Memory is bounded, but is not charged to the guest.** By our estimate, which we did not measure, a hostile guest and server together can still make a connection hold about 1 MiB,
with unfinished TLS messages and heads. The node sets nothing aside for that.

## The cost

Both hosts are the same server on this machine, and Python in one actor calls them in turn. The figures are medians, on a shared machine of 32 cores.

Each cell has three runs, at loads of about 100, 50 and 60.

| what was timed | host without a header | host with one |
|---|---|---|
| A request on an open connection | 2.3, 2.3, 2.7 ms | 3.8, 3.9, 4.3 ms |
| A connection and a request | 19.8, 13.6, 17.1 ms | 23.1, 16.7, 20.0 ms |
| A download of 64 MiB | 1.66, 0.39, 0.71 s | 2.92, 0.79, 1.30 s |
| An upload of 64 MiB | 0.79, 0.53, 0.31 s | 2.72, 3.06, 0.31 s |

In the first two runs, `send` confirmed each read by itself, and the pipe gives it one TLS record of 16 KiB at a time. So an upload went at 22 to 25 MB/s.
Before the third, `send` had learnt to read ahead while it waits for the gate. The proxy gained from that with no change, since it uses the same code.
Downloads still take about twice as long. The node decrypts and encrypts each byte, and flushes each read. We have not profiled which of those costs most.

A guest that left 250 connections in the middle of a 30 KiB head added 43, 49 and 60 MiB to the node.

## What was not tried

The tests run curl, git, npm, Debian's Node and Python's `urllib`. By hand we also ran Node 24, Python with `VERIFY_X509_STRICT`, and curl after `update-ca-certificates --fresh`.
We did not run `requests`, `httpx` or `pip`, nor an image from Red Hat or SUSE.
