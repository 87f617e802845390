# NEW-43. A stalled change of the secret that was killed after a change back lost the data key

## How it showed

A change from A to B stalled before its erasure, and a change back to A ran to its end. The first then erased A's wrapping, and was killed before it could put B's back. No secret opened the store.

## Cause

This is what the fix of [OPS-11](OPS-11.md) left. A wrapping's name depended only on the secret and the key, so a late erasure removed a wrapping that was put after it began.
With `--dir`, the folder's lock keeps two changes apart, so it took two commands with `--join`.

## Fix

Each wrapping now has a generation in its name. A change puts a higher one than any that it has listed under its two secrets, and erases only lower ones.
So the highest is never erased, in whatever order the steps of several changes come. This replaces the putting back of OPS-11.
A change that finds at its end that it has been overtaken fails, and says to keep every secret.

## Test

    go test ./internal/storage/datakey -run 'TestAStalledChange|TestChangesThatCross|TestAChangeThatWasOvertaken'

## Cost

The format grows, but the old name is that of generation 0, so an older store still opens. A store's secret can be changed 4,095 times.
About one new secret in 500,000 is refused, because its names would meet those of the old one. A node's check of the key, once a minute, now lists the objects before its read.

## Review

A second engineer found no order of steps and kills that loses the key: a wrapping is erased only by a change that has stored a higher one. A low generation from an old disk is erased by the next change from or to its secret.
But a change to B that stalled, while the secret went to B and then to C, still succeeded, and told the operator to destroy C. It now fails if a wrapping under any other secret has appeared since its start.
`TestAChangeThatWasOvertakenByAThirdSecretDoesNotSucceed` stalls it at each step. Such a change may still have stored its wrapping, so B opens the key until a change from B to C is run again.

The listing in a node's check goes to every store server. With a thousand nodes, each server is asked 17 times a second.
