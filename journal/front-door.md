# Defending the clients' port against strangers

2027-01-04. Status: in use.

The port that clients use must speak TLS, keep requests in order, and survive clients that are slow, malformed or very many.
So the listener counts bytes on both sides of TLS, and bounds its memory by closing the oldest idle connections.
Under 4,000 stalled connections, a node's heap was at most 114 MB, against 974 MB with no bound. The price is that there is no HTTP/2.

    go test ./test/front
    go test ./internal/gateway/listener -run NONE -bench Sweep -idle 9000

Figures are from a 32-core machine that others kept at a load of 50 to 70. They are good for ratios only.

## TLS, and the order of requests

[The listener](door.md) knows that a request is waiting by comparing the kernel's count of bytes with what the server has dealt with. TLS breaks that in two ways.
It holds whole records that the server has not seen, and it writes in the middle of a read, where a write used to mean "this request has its answer".

| option | verdict |
|---|---|
| `ServeTLS` on top of our listener | Not built. Its handshake would count as an answer, so the first request of each connection could be overtaken. With that fault put in by hand, the test of order fails |
| Our listener on top of TLS, counting plain bytes | Not built. The kernel counts the encrypted bytes |
| **One layer of the listener on each side of TLS** | Chosen. The upper layer knows that the server wants more. The lower layer counts bytes as seen only when TLS then has to ask it for more |

A write that TLS makes by itself never waits: a client that does not take it is dropped. There is no HTTP/2, since the kernel knows nothing of its streams.

## Idle connections

A *sweep* looks for connections with requests that nobody has read. It made one system call for each idle connection. Now one `epoll_wait` names the connections that have bytes, and a flag covers the instant in which a goroutine has taken them.
We made three alternating runs of `BenchmarkSweep` with 9,000 idle connections. To repeat the first row, make `unread.sockets` always say yes.

| | one sweep |
|---|---|
| a system call for each connection | 90, 92 and 119 ms |
| one `epoll_wait` for all | 0.9, 1.2 and 1.4 ms |

## One request that holds up the rest

We had closed each known way for one request to hold up the rest, but had no general limit. The obvious limit is to stop waiting for that request after some time. But that breaks promise 4, the order of requests, on just the
slow machines that the listener is for. So a request that is overtaken after 5 s is also refused, and the order of those delivered still holds.
Only time in which sweeps ran counts toward that limit, so a frozen router refuses nobody for it.

Timeouts had the same flaw. Go looks at a deadline before it looks at the socket, so a router that thawed would drop a request that had come in time. The listener now looks at the socket once more.

## Memory

net/http allows 1 MB of headers on any number of connections, before anybody has shown a token.

| option | verdict |
|---|---|
| Stop accepting at some count | Not built. Then a few thousand silent connections shut everybody out |
| A count for each address | Not built. Behind a load balancer there is one address |
| **Count bytes against an allowance, and close the oldest connections that are not at work** | Chosen. To shut out a client, an attacker must fill the allowance in the time that the client takes to send its headers |

We opened 4,000 connections that each sent 100 KB of headers and stopped. The whole heap of a 1 GiB node had 102 and 114 MB in two runs, and 974 MB with the bound taken out.
An open stream and a kept-alive connection went on working.

**We wrongly guessed** that connections which had never shown a token should be closed first. But once idle authenticated connections had filled the allowance, each new connection was the only anonymous one,
and was closed before it could speak. The newest connections, up to a quarter of the allowance, are now the last to go.

Requests with a token shared 1 GiB, and one token could take it all. A fixed share is too small for a lone user or too large for a hundred.
We took the rule that network switches use for their buffers (Choudhury and Hahne): a token may hold as much as is still free. One greedy token gets half, and a hundred of them leave a hundredth free.

## net/http's own answers

net/http answers a bad request line or huge headers by itself, in plain text, and has no hook for that. The listener knows when no handler has the request, and puts our error in place of whatever is written then.
net/http also takes a request with both a length and chunks, and drops the length before a handler can see it. That is how requests are smuggled past a proxy,
so the listener keeps the headers' bytes and looks for both. If the headers came along with an earlier request, it cannot look, and closes the connection after the answer.

## A client that retries

A frozen router and a guest that takes an hour look the same, so a timeout is wrong for one of them. The client asks `/healthz` while it waits, and leaves only if its
router is silent while another answers. After an attempt whose outcome is unknown, the client does not pass on a later error that means "nothing changed", such as a 401. That error is true only of the later attempt.

## An authenticated connection was closed

The test of a crowd failed once in a full run, because the connection that had shown a token was closed. Anonymous connections whose bytes the server has yet to read
are spared, since that delay is ours. On a busy machine they alone filled the allowance, and the listener went on to close the next class of connections.
Now authenticated connections and the newest ones are closed only to make room for one another. A unit test shows the fault without any load. We infer that this is what happened in the full run, but did not prove it.
