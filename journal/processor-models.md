# Waking on another make of processor

## The problem

A program asks once what its processor can do, and remembers. Our early experiments moved guests between Intel and AMD
with every feature that both listed, and the AVX-512 registers came back silently wrong.

## The options

| | what goes wrong |
|---|---|
| the features that all live nodes share | lets AVX-512 through, and changes under sleeping actors when a node joins |
| record the features in each checkpoint, and place by them | splits the pool of workers, and strands actors when a model is retired |
| **one set for the cluster, within a list known to be safe** | no guest gets AVX-512, or whatever is newer than the list |

We built the last. The list stops at AVX2. The first node to start writes the part of it that its processor has to the
registry, for good. A later node that lacks some of that names them, and does not join.

## The check

One actor: Node with a 4 MiB buffer that it hashes and encrypts at each request, starting Python each time, beside a C program
that never stops adding in AVX2 and x87 registers and checks them against a counter. So each cut finds those registers live.

It ran on an Intel Xeon (family 6, model 207), was saved, woke on an AMD EPYC, was saved there, and woke on the Intel again.
We carried the folder of `torpor up` across by hand. All six answers matched, the C program found no error, and nothing
rolled back. This is one round trip, and `make test` cannot repeat it. It does check that a node which lacks a feature stays out.
