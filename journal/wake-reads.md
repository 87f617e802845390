# A wake reads its record once

2027-01-08. Status: in use, but for the read beside an old holding, which [KE-40](bugs/KE-40.md) took out.

On [16 machines](full-count.md#where-the-time-goes), a wake from `disk` waited 27 ms before it had a worker, and one from `remote` waited 57. The slowest of those waited over 100.
A router now reads the record while it tries an old holding, and uses that reading again when a node declines the wake.
The price is a read for some requests whose actor was still held.

    go test ./internal/router -run 'ReadsItsRecordOnce|OldHolding|SinceItsReading'

## The trips of a wake

In that run a trip to a node took about 5 ms, and a read of the registry about 10. Each of the 382 `remote` wakes whose actor we had seen before had moved to another node.

| before the worker | it was | it is |
|---|---|---|
| the last node takes the wake | the stale try, a read, and the attempt | the stale try beside a read, and the attempt |
| each node that declines | a trip, and another read | a trip |

The activation already ran beside the restore, and the catalog's put beside the guest's work. The log's append and the gate's check must each come where it does.

## When to read ahead

A [holding](router-cache.md) exists to spare that read. These are the 19,409 requests of the five minutes, by the time since their actor's last one.

| read beside a holding that is older than | wakes from packs that gain | other requests that read in vain |
|---|---|---|
| 2 s | 98% | 81% |
| **5 s** | 84% | 42% |
| 10 s | 64% | 15% |

We judged two other designs by reasoning, and built neither.

- **The node that turns a stale try back could wake the actor from the record that it released.** That needs no read, but every node would remember records of actors that it no longer has,
  and the router's checks, such as for a crash loop, would be made on a record that is older than the request.
- **The router could ask several nodes at once.** Two would then often begin a restore, and one of those is wasted.

## Why an older reading is safe

It was made after the request arrived, so any error that follows from it was true during the request. It is used only if it shows no holder, and only for 100 ms.
An activation compares the record's revision, so a wake from a record that has changed fails, and the router reads again.

A router that has no holding of its own still asks the directory, tries its answer, and reads, in turn. So clients that keep an actor to one router gain the most, and the benchmark's clients do.

## What it gained

These are two rehearsals on 16 machines. The second had other hosts, a fifth less load and much other new code, so the gain of this change by itself is not known.

| mean ms in the queue | before | after |
|---|---|---|
| `memory`, which this change does not touch | 5.1 | 3.2 |
| `disk` | 27 | 14 |
| `remote` | 57 | 26 |
