# NEW-545. The last node could be drained without `--force` while another was slow to answer

## How it showed

The reviewer of [NEW-482](NEW-482.md) found it, on a real cluster of two nodes. The registry's members were frozen, one node was drained
and then frozen for a second, and the other was drained meanwhile. Both drains got 200, in two tries of two. With no frozen node, the second got 409.
That breaks promise 202. On a very busy machine it could also have failed the test of NEW-482.

## Cause

The router gave the other nodes half a second to answer. For one that did not, it took the registry's word, from before the question.

## Fix

While no node that may be serving has answered, the router asks again, twenty times in all, each time with the newest list of nodes.
The second drain of the case above then got 409, in two tries of two.

If no other node answers in all that time, the drain is taken back, and gets 409. Our first fix took the registry's word then, which left the gap open.
That word is still taken for a node that answers in another version of the protocol, or the last old node of an upgrade could not be drained.

## Test

    go test ./internal/router -run TestTheLastNodeIsNotDrainedWhileTheOtherIsSlowToAnswer
    go test ./internal/router -run TestTheLastNodeIsNotDrainedWhileTheOtherIsSilent

## Cost

If every other node that serves is frozen, a drain waits until they have lost their leases, or for 11 s, and is refused. It succeeded after half a second.

## Review of the first fix

On a real cluster of two nodes, a plain drain took 0.03 s, and one whose other node was frozen took 3 s and succeeded.
It was refused if the other node had been drained, or had just been killed. The new tests have no clock.
By reading, there is no pause between the asks. So a node whose connections fail at once is taken at the registry's word in much less than 3 s.
