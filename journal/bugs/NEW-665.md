# NEW-665. The busy guests of four nodes starved a client on a small machine

## How it showed

The reviewer of [NEW-421](NEW-421.md) found it, and that fix had caused it. `torpor up --nodes 4` was confined with `taskset`, and each node had one guest that spun.
A busy loop, and then `torpor status`, ran on the same processors. Each row is one run, on a machine that had other work.

| processors | build | the loop's part of one processor | `torpor status` |
|---|---|---|---|
| 1 | before NEW-421 | 10% | 0.6 s |
| 1 | with NEW-421 | 0.5% | 20 s |
| 2 | with NEW-421 | 1% | 7 s |
| 2 | with this fix | 12% | 0.6 s |

## Cause

Each node kept a fifth of the processors for its guests. Four took four fifths ahead of ordinary programs, and the cluster's servers took the rest.

## Fix

The nodes of `torpor up` divide one fifth between them. It tells them how many they are, in the hidden flag `--local-nodes`.

## Test

    go test ./internal/sandbox/cgroup -run TestTheNodesOfAMachineDivideOneShare
    go test ./internal/admin/localcluster -run TestEachNodeIsToldHowManyShareItsMachine

They check the sum and the flag, and were written with the fix. Only the runs above measure the processors.

## Cost

With fewer than 2.5 processors for each node, the guests of each have a smaller least share. On 32 processors nothing changes up to 12 nodes.
Nodes that are started by hand, or by separate runs of `torpor up`, do not know of each other, and each still keeps its own share.

## Review

A second helper read the change, and ran nothing. Nodes that are started by hand on one machine do not know of each other, so each still keeps its own share.
