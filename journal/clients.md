# Clients in Python and TypeScript, and a server for MCP

2027-01-10. Status: in use.

Only Go could retry safely and tell of a rollback. There are now clients in Python and TypeScript, and `torpor mcp`. One set of cases runs against all three clients.
On two shared cores, no client is far from Go's, because the cluster is what limits them. The one gap that was the client's own, Python's streamed lines, fell from 10.9 s to 6.3 s.

    sudo make test TESTS=./test/clients
    sudo go test -run '^$' -bench . -benchtime 3x ./test/clients

## One copy of the logic in Python

| option | for | against |
|---|---|---|
| Write it twice | It is plain. | The retry rules would drift apart. |
| Strip `async` from a copy, as httpcore does | It needs no thread. | A blocked read cannot be given up, so the blocking client could not leave a frozen router. Feeding input beside reading output needs threads too. |
| Generators without I/O, and two drivers | It is pure. | It has the same blocked read, and types poorly. |
| **Run the asynchronous client on one background loop, behind generated methods** | There is one copy, Ctrl-C cancels cleanly, and the types are exact. | Each call switches threads. That does not show in a request (8.4 ms against 8.2), but did in streamed output. |

Only the last was built. The others were ruled out by the frozen router, and not measured.

## What is generated

`openapi-typescript` writes TypeScript's types. For Python, `datamodel-code-generator` is the usual tool, but neither Debian nor conda-forge had it, and it writes no calls. So 130 lines of our own write TypedDicts and one method for each operation.
The output is committed, so that `pip install` works from a checkout, and `make lint` fails if it is stale. The guest agent has no schema, so its calls are written by hand.

## Where they differ from Go

Go has a retrying client, which tells of a rollback once, and a session, which stays stopped. The new clients have only the session, and commands, files and forks go through it too. So there is one rule to learn.
Python uses httpx's transport and not its client, which would keep one guest's cookies and send them to the next. Both refuse a guest's path with `..`: their URL parsers resolve it, and the request would then be a call of the API, with the token.

## Times

These are milliseconds, as means of three calls in one run. The cluster of two nodes and the client shared two cores of a busy machine, so a difference of under a half means little. Each driver also takes a SHA-256 of what it reads.

| call | Go | Python | Python, async | TypeScript | MCP |
|---|---|---|---|---|---|
| a request | 6.5 | 8.4 | 8.2 | 8.4 | |
| a durable request | 32 | 35 | 43 | 40 | |
| list timers | 2.2 | 5.0 | 5.9 | 5.3 | |
| fork | 33 | 36 | 43 | 34 | |
| snapshot | 17 | 17 | 19 | 19 | |
| rewind | 95 | 90 | 97 | 98 | 462 |
| run `true` | 17 | 17 | 15 | 17 | 23 |
| write 1 kB | 13 | 11 | 10 | 8 | 11 |
| read 1 kB | 11 | 7 | 8 | 7 | 10 |
| 50 MB of output | 1,529 | 1,287 | 1,488 | 1,640 | 1,617 |
| 50 MB of input | 742 | 594 | 721 | 572 | |
| 100,000 lines, each flushed | 5,537 | 4,277 | 5,598 | 3,900 | |
| write 200 MB | 2,389 | 1,286 | 2,278 | 1,808 | refused; 454 for 8 MB |
| read 200 MB | 2,358 | 2,995 | 3,762 | 3,649 | 22 for its last 32 KiB |

MCP's rewind is the same call as Go's. Its guest had just written 200 MB, which is the likely cause, but that was not checked.

The roofline of a download is `curl` on the same cores: 1.1 to 1.3 s. Without the sum, Node streams it in 1.4 s, and Python in 2.0 to 2.5 s, of which 0.6 s is its own processor time. httpcore reads 64 KiB at a time, and has no setting for that.
Output is the slowest path for every client: 45 MB/s at best in Python and 68 in Node, where the guest makes the same bytes in 0.16 s. That is in the guest agent's stream and the node, and is still open.

**The gap that was mended** was Python's blocking `output()`, which switched threads for each message. It now joins the messages that have arrived. Three runs each, old and then new:

| streamed through `output()` | before, in s | after, in s | the client's processor time, in s |
|---|---|---|---|
| 100,000 lines | 11.6, 10.5, 10.6 | 5.6, 6.7, 6.5 | from 7.7 to 2.1 |
| 50 MB | 1.8, 1.8, 1.9 | 2.0, 1.5, 1.7 | from 0.84 to 0.53 |

MCP's `read_file` asks for a range, through the new `ReadPart` of the Go client. Through `ReadFile`, the end of a 200 MB file would cost the whole download. The SDK adds 2.8 MB to the program, and 120 kB to what it allocates at its start.

## Wrong guesses

- **That `asyncio.timeout` is safe around httpx.** anyio 3 leaves a task that has connected marked as being cancelled. Python 3.11.2 then raises `CancelledError` in place of `TimeoutError`, so the watch for a silent router died, and the call hung for good. The case of the silent link found it. Each attempt now connects in a task of its own.
- **That the router's refusal of a large body arrives.** It hangs up first, and httpx reports only the broken connection. A body of 70 MiB was retried for a minute, and ended as `unconfirmed`. The clients now refuse it themselves. A bad token with a body of megabytes still ends so in Python, which is safe but slow.
- **That a test may give its client two links.** A stall of the machine looks like a silent router, and the client could then leave before a planned fault had struck. Only the cases of silence have two.

## Under load

By hand, once: four threads in Python 3.13 with httpx 0.28, and four tasks in Node 20, each with its own actor, over TLS for 60 s. One node was killed twice, and the other was frozen for 14 s.
They made 1,346 requests and ran 214 commands, and met 19 rollbacks that undid 34 answered requests. After each answer, the guest's list of requests was checked. None had run twice, none was missing unless `undid` had named it, and no durable one was lost.

## What the cases catch

Seven bugs were planted by hand, in one run. Ten cases failed, which point to six of them: a new key for each attempt, a series that is not ended, a download that resumes one byte early, no expected count of rollbacks, a reboot that accepts a crash too, and a path with `..`.
The seventh dropped `again=true` from repeated input. No case reaches that, since a router replays so short an answer. Nor does any case reach a restore from a backup, and the refusal of a cluster that was put back comes from the test's link.
