# NEW-753. A node served plain HTTP on any address, unless it was told not to

## How it showed

A stress test listed it among the leaks under default settings. `torpor node --listen 0.0.0.0:7420` with no certificate started without a word.
Every client's token then crossed the network in the clear, the admin's too.

## Fix

Such a node refuses to start, before it touches its folder. A certificate lifts that, and so does `--tls-ends-elsewhere`, which is for a node behind a proxy.
`torpor up` listens on loopback. With `--netns` its nodes listen on a bridge that does not leave the machine, so it writes the flag into each node's `argv`.

Private ranges are not exempt: an address says nothing of who else is on its network. A certificate that the node makes for itself was the other choice.
Every client would have to be given that first, so the first start would fail just the same, but at the client.

## Test

    go test ./cmd/torpor -run TestPlainHTTPIsServedOnlyOnLoopback

## Cost

A node that serves plain HTTP to a proxy on another machine needs the flag from now on.
