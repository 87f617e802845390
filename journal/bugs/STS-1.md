# STS-1. After a cut, a node took a new lease at once, and then held requests for up to 19 s

## How it showed

A stress test cut one of four nodes off from everything. Within half a second of the cut's end the node had a lease, and its `/readyz` gave 200.
But its router held requests for 5 to 9 s after a cut of 20 s, and for 9 to 19 s after one of 55 s. Other routers sent it wakes, which waited up to 10 s. A freeze of the same length cost under 1 s.

## Cause

A node that has lost touch checks the registry against the catalog, over one lasting connection to each store server. If such a connection had bytes on their way during the cut, TCP had backed off.
Pings use other connections, so the server seemed to be back, and nothing gave the old connection up. That is inferred from the node's stacks and from the fix's effect, and not from a trace of packets.

## Fix

The kernel now ends such a connection when its bytes have gone unacknowledged for 3 s. A frozen or slow server's kernel still acknowledges them.
By itself that took the worst wait to 0.6 s, in seven cuts. A node also fails `/readyz` during its check, and [takes no wakes](../partial-cuts.md). With both, the worst of four cuts of 20 s was 0.4 s.

## Test

    sudo make test-cuts

Each of its rounds begins by waking actors on the node that the round before cut off. It does not time that wake, and its cuts last under 10 s, so **no test in the repository shows the long wait.** The figures above are from a script that was not kept.

## Cost

None.
