# STS-2. A node that had lost only the store went on taking wakes

## How it showed

A stress test cut one of four nodes off from the store servers, and then woke 24 actors that no node held. In four runs, 5 to 7 had no answer after two tries. All were on that node, whose `/readyz` gave 200.

## Cause

Placement prefers an actor's last node, and a node never declined for the store's health. Once it had activated the actor, every retry had to go there.

## Fix

A node that fails to reach what another node reaches takes no wakes, and gives its resting actors up. See [partial cuts](../partial-cuts.md). The same test then left none of the 24 without an answer, in each of its two forms.

## Test

    sudo make test TESTS='-run TestSleepersAreServedThroughAPartialCut ./test'
    go test ./internal/daemon ./internal/router -run 'StandsBack|CutOff'

## Cost

Each second, a node pings three store servers and one other node.
