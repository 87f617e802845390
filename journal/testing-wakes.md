# Testing batched sweeps, going home, and room for small wakes

2027-01-10. Status: a record.

Someone who wrote none of these three changes tried to break them. No byte was wrong, no request was out of order, and the bound on RAM held.
One slow path was mended: a stray whose homes did not answer woke from the store on a third node, though its last node still had its sandbox.

    git apply journal/testing-wakes/trials.patch && go test ./internal/storage/checkpoint -run TestAgedHistories -args -aged 18

The patch has all the trials. Most of those in `test` and `internal/router` only print what happened.
`TestTryBound` reads `TRY_WORKERS`, `TRY_SHAPE` (such as `/?mb=22&filemb=16`) and `TRY_PROGRAM`. `TestTryHome` reads `TRY_OLD`, the last release's program.

## Sweeps

Eighteen seeded histories had 60 wakes each, of an actor of 80 MiB that was swept at nearly every wake. Each wake had two sweeps at once, beside
writes, patches and frees. A quarter had damaged frames in the near copy, and one in eight had its save cut short. There were forks and returns to older checkpoints.
Every byte was compared. The first version gave the engine so little RAM that it made no sweep in four histories of six, which only a count of direct reads showed.

## Going home

| the stray's next request, when | ran |
|---|---|
| a pause or a timer came first | at home |
| `?drop=memory` came first | on its last node, from `disk` |
| `?drop=true` came first | at home, from `remote` |
| a hold or a stream was open | on its last node |
| its only home was full or draining | on its last node, from `memory` |
| its only home was dead | on a third node, from `remote`. With the mend, on its last node, from `memory` |
| one home of three was stopped or killed | at another home, in 446 ms if it was stopped |
| its homes and the router were of the last release | at home |

Requests through three routers kept their order while the home changed and attempts were lost or came late. A run had 27 to 49 declined wakes.
An only home gave a request a shared worker in about 105 ms, whatever its `Torpor-Wait`.

A resume that names no node also pins an actor if only one node serves at that moment, since its attempt looks the same. That lasts until the sandbox is closed.
E2B's sandboxes were not tried.

## The bound on RAM

Twenty small actors were woken one by one, so that they were loaded whole, and then all at once. The node had 512 MiB. These are the peaks of its cgroup in three rounds, in MiB, on a shared machine.

| workers | memory and files of each, in MiB | the last release | now |
|---|---|---|---|
| 12 | 22 and 16 | 369, 371, 380 | 418, 431, 436 |
| 6 | 2 and 56 | 367, 340, 376 | 399, 418, 387 |
| 20 | 26 and 2 | 371, 392, 382 | 371, 387, 418 |
