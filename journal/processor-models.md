# Waking on another make of processor

2027-01-04. Status: in use.

A guest that moved between Intel and AMD processors got its AVX-512 registers back wrong, with no error.
A cluster now gives all guests one fixed set of processor features, taken from a list that is known to be safe.
One actor went from Intel to AMD and back intact. The price is that no guest gets AVX-512.

    go test ./internal/sandbox/gvisor -run TestCPUFeatures

The move between makes needs two machines, and was done by hand. The command checks only that a guest sees no other features than the chosen
ones.

## The problem

A program asks once what its processor can do, and remembers. [Our early experiments](early-experiments.md) moved guests between Intel and
AMD with every feature that both listed, and the AVX-512 registers came back silently wrong.

## The options

| the features that a guest gets | what goes wrong |
|---|---|
| the features that all live nodes share | lets AVX-512 through, and changes under sleeping actors when a node joins |
| record the features in each checkpoint, and place by them | splits the pool of workers, and strands actors when a model is retired |
| **one set for the cluster, within a list known to be safe** | no guest gets AVX-512, or whatever is newer than the list |

We built the last option. The list stops at AVX2. The first node to start writes the part of it that its processor has to the
registry, for good. A later node that lacks some of those features names them, and does not join.

## The check

We used one actor. In it, Node hashes and encrypts a 4 MiB buffer at each request, and starts Python each time. Beside Node, a C program
never stops adding in AVX2 and x87 registers, and checks them against a counter. So each checkpoint finds those registers in use.

The actor ran on an Intel Xeon (family 6, model 207), was saved, woke on an AMD EPYC, was saved there, and woke on the Intel again.
We carried the folder of `torpor up` across by hand. All six answers matched, the C program found no error, and nothing
rolled back. This is one round trip, and `make test` cannot repeat it. `make test` does check that a node which lacks a feature stays out.
