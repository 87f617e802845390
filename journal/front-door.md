# The front door against strangers

Figures are from a 32-core machine that others kept at a load of 50 to 70. They are good for ratios only.

## TLS, and the order of requests

[The door](door.md) knows that a request is waiting by comparing the kernel's count of bytes with what the server has dealt with. TLS breaks that twice.
It holds whole records that the server has not seen, and it writes in the middle of a read, where a write used to mean "this request has its answer".

| option | verdict |
|---|---|
| `ServeTLS` over the door | Not built. Its handshake would count as an answer, so the first request of each connection could be overtaken. With that fault put in by hand, the test of order fails |
| The door over TLS, counting plain bytes | Not built. The kernel counts other bytes |
| **One layer on each side of TLS** | Chosen. The upper knows that the server wants more. The lower counts bytes as seen only when TLS then has to ask it |

What TLS writes by itself never waits: a client that does not take it is dropped. There is no HTTP/2, since the kernel knows nothing of its streams.

## Idle connections

A sweep made one system call for each idle connection. Now one `epoll_wait` names those that have bytes, and a flag covers the instant in which a goroutine has taken them.
With 9,000 idle connections, three runs each in turn (`BenchmarkSweep`; for the first row, make `unread.sockets` always say yes):

| | one sweep |
|---|---|
| ask each | 90, 92 and 119 ms |
| ask once | 0.9, 1.2 and 1.4 ms |

## One request that holds up the rest

We had closed each known way of doing that, but had no general limit. The obvious one, to stop waiting after some time, breaks promise 4 on just the
slow machines that the door is for. So the request that is overtaken is also refused, and the order of those delivered still holds.
Only time in which sweeps ran counts toward the 5 s, so a frozen router refuses nobody for it.

Timeouts had the same flaw: Go looks at a deadline before it looks at the socket, so a router that thawed would drop a request that had come in time. The door now looks once more.

## Memory

net/http allows 1 MB of headers on any number of connections, before anybody has shown a token.

| option | verdict |
|---|---|
| Stop accepting at some count | Not built. Then a few thousand silent connections shut everybody out |
| A count for each address | Not built. Behind a load balancer there is one address |
| **Count bytes, and close the oldest that are not at work** | Chosen. To shut out a client, one must fill the room in the time that it takes to send its headers |

With 4,000 connections that each sent 100 KB of a head and stopped, the whole heap of a 1 GiB node had 102 and 114 MB in two runs, and 974 MB with the bound taken out.
A stream and a kept connection went on.

**The wrong guess:** we closed those that had never shown a token first. So once idle regulars had filled the room, each newcomer was the only stranger,
and was closed before it could speak. The youngest quarter of the room is now the last to go.

Requests with a token shared 1 GiB, and one token could take it all. A fixed share is too small for a lone user or too large for a hundred.
We took the rule that switches use for their buffers (Choudhury and Hahne): one may hold as much as is still free. One hog gets half, and a hundred leave a hundredth.

## net/http's own answers

It answers a bad request line or a huge head by itself, in plain text, and has no hook for that. The door knows when no handler has the request, and puts our error in place of whatever is written then.
net/http also takes a request with both a length and chunks, and drops the length before a handler can see it. That is how requests are smuggled past a proxy,
so the door keeps the head's bytes and looks. If the head came along with an earlier request, it cannot, and closes the connection after the answer.

## A client that retries

A frozen router and a guest that takes an hour look the same, so a timeout is wrong for one of them. The client asks `/healthz` while it waits, and leaves only if its
router is silent while another answers. After an attempt in doubt, it does not pass on a later "nothing changed", such as a 401. That is true only of the later attempt.

## A regular pushed out

The test of a crowd failed once in a full run: the connection that had shown a token was closed. Strangers whose bytes the server has yet to read
are spared, since that delay is ours. On a busy machine they filled the room alone, and the door went on to the next rank.
Now regulars and newcomers make room only for one another. A unit test shows the fault without any load. That this was what happened in the full run is our inference.
