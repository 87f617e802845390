# The guest's network

2027-01-04. Status: in use.

A fenced incarnation's traffic must never get out, even while its node is stopped, and a link must be cheap to make at each wake.
So a guest's network is a socket pair that ends in a TCP/IP stack inside the node's process. The host's kernel forwards nothing.
A link takes 0.09 ms to make, needs no thread, and carries 1,370 MB/s or more each way.

    go run journal/guest-network/compare.go wire    # as root; or tap, or tap-jumbo

## The problem

A fenced incarnation's traffic must never get out, even if its node is stopped for 20 seconds while the guest runs on.
So the node's process has to be the guest's only way to the network. The node also makes one link on each wake, and keeps hundreds for
frozen guests, so a link must be cheap.

[Our early experiments](early-experiments.md) gave each worker a TAP device in a network namespace. That was enough to call a guest, but the guest had no
way out. The usual way out, NAT in the host's kernel, goes on forwarding while the node is stopped.

## Options

1. **TAP and NAT.** Not built: the kernel cannot ask the registry about a lease.
2. **TAP, with the node proxying from inside the namespace.** This is safe. It needs a redirect rule in each namespace, and
   a thread in each to make sockets. It also exposes the host kernel's TCP to packets from the sandbox.
3. **An HTTP proxy in the guest's environment.** Not built: guests must work unmodified.
4. **A socket pair, with gVisor's TCP/IP stack inside the node.** Chosen.

[compare.go](guest-network/compare.go) measures options 2 and 4. The guest's side is gVisor's stack in the same process, so
no sandbox is involved. The figures are medians from one run each, on a busy 32-core machine (load 10).

| | TAP, MTU 1,500 | TAP, MTU 65,000 | **socket pair** |
|---|---|---|---|
| make a link | 0.59 ms | 0.62 ms | 0.09 ms (p99 2.6) |
| threads, with 200 links | 214 | 214 | 19 |
| Go memory for each link | 49 KiB | 49 KiB | 59 KiB |
| connect, and one byte each way | 0.46 ms | 0.51 ms | 0.29 ms |
| to the guest | 175 MB/s | 1,710 MB/s | 2,180 MB/s |
| from the guest | 134 MB/s | 1,245 MB/s | 1,370 MB/s |

The TAP's figures leave out setting its address, and the kernel's memory for a namespace. Speed decides nothing here:
with large frames both are fast enough. We chose the socket pair because it leaves nothing in the kernel to configure, leak or
get wrong. If the node stops, the frames have nowhere to go.

## What we had to change

- **gVisor's stack starts a goroutine for each processor.** 200 idle links held 6,801 goroutines and 152 KiB each, and one took
  0.21 ms to make. There is no option for this, so we set the stack's idea of GOMAXPROCS to 1 and put the runtime's value back. The same links then held 601 goroutines.
- **gVisor's own link endpoint keeps a thread in `poll` for each link.** Ours waits in Go's poller. It also drops all but whole
  TCP and UDP packets, and answers ARP by hand.
- **The stack can report a reset as a clean end.** It gives the error once, to whichever of Read and Write asks first, and
  io.EOF after that. Half an answer would have passed as whole, so our Read checks the connection's state.

## Names

A guest caches addresses, sleeps for a week, and wakes on another node. Passing on real DNS answers would need a table of
"addresses that this guest was told", saved with the checkpoint, and the addresses would go stale. So each allowed name
gets a made-up address, numbered from the template's list, and the node resolves the name when the guest connects. That needs
no state, no query leaves the machine, and the check against rebinding sees the address that is really dialled.
Wildcards came later, and do need a table: see [egress](egress.md).

## Wrong guesses

- *"The link is short, so 256 KiB buffers are plenty."* With 65,000-byte frames that is a window of very few frames. Answers
  left the guest at 240 MB/s. They left at 410 with buffers of 512 KiB, and at 790 with 1 MiB. Our second guess was that frames were being dropped, and none were.
  The node's own connections now have fixed buffers of 1 MiB, which are not tuned as they go. That gave the table's figure. Outbound connections keep 256 KiB, since the guest chooses how many there are.
- *"A source port that a restored guest still remembers costs a second."* We wrote a test that expected Dial to move to another
  port. It connected at once from the same one: the guest's stray ACK draws a reset, and gVisor then repeats its SYN
  straight away. Dial still moves on after 20 ms of silence, which covers a SYN that is ignored or dropped.
