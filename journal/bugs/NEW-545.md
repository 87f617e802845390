# NEW-545. The last node could be drained without `--force` while another was slow to answer

## How it showed

The reviewer of [NEW-482](NEW-482.md) found it, on a real cluster of two nodes. The registry's members were frozen, one node was drained
and then frozen for a second, and the other was drained meanwhile. Both drains got 200, in two tries of two. With no frozen node, the second got 409.
That breaks promise 202. On a very busy machine it could also have failed the test of NEW-482.

## Cause

The router gave the other nodes half a second to answer. For one that did not, it took the registry's word, from before the question.

## Fix

It is partly fixed. While no node that may be serving has answered, the router asks again, six times in all, each time with the newest list of nodes.
The second drain of the case above then got 409, in two tries of two.

A node that stays silent for all of that is still taken at the registry's word. To refuse then would close the gap, but would also refuse a drain
whose only other node speaks another version, as in an upgrade. That has not been tried.

## Test

    go test ./internal/router -run TestTheLastNodeIsNotDrainedWhileTheOtherIsSlowToAnswer
    KNOWN_BUGS=fail go test ./internal/router -run TestTheLastNodeIsNotDrainedWhileTheOtherIsSilent

## Cost

A drain takes up to 3 s if every other node that serves is frozen. It took half a second.

## Review

On a real cluster of two nodes, a plain drain took 0.03 s, and one whose other node was frozen took 3 s and succeeded.
It was refused if the other node had been drained, or had just been killed. The new tests have no clock.
By reading, there is no pause between the asks. So a node whose connections fail at once is taken at the registry's word in much less than 3 s.
