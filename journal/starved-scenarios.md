# Scenarios on a starved cluster

2027-01-08. Status: in use.

An overloaded suite found three bugs by accident, and was then made lighter.
`ladder`, `crash-in-move` and `all-leases` are now also played beside a neighbour that takes half of their four processors.
A wrong result fails them, and lateness is the open bug NEW-690. Each keeps four cores busy for minutes.

    go test ./test/faults -run TestStarvedScenarios
