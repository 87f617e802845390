# COR-4. A `GET` that met a pause showed an old epoch, and did not say `stale`

## How it showed

A model that recorded clients saw it once, in [the records](../record-of-format-8.md), and could not repeat it.
It repeats if the router of the `GET` is stopped for 150 ms while another router pauses the actor: 69 `GET`s of 608 had a lower epoch than an earlier answer.

## Cause

A record lags behind its holder's log, so a `GET` reads the record and then asks the holder. If the holder had released the actor between the two, it knew nothing of it.
The router took that for an answer, and showed the record that it had read.

## Fix

An answer under another fence now counts as none. A `GET` then reads the record again, as it does for a silent node. A list, a timeline and a `GET` with a short wait say `stale`.

In the same run, none of 641 had a lower epoch, and none said `stale`.

## Test

    go test ./internal/daemon -run TestARecordIsStaleOnceItsHolderHasLetGo

## Cost

A `GET` that meets a release takes 100 ms longer.

## Review

A model that did not write the fix tried it on three nodes, with actors that were idle, held, paused, moved, rebooted and crashed. It holds.
None of 1,490 `GET`s said `stale` or showed a lower epoch, and the slowest took 0.29 s. In 238 lists, 13 entries said `stale`, all of actors that were being released.
With one node of the release before, none of 1,616 said `stale`, and one had a lower epoch.

By reading, a node with no log answers as one with a log does. That was not run.

A model that recorded clients repeated it apart, by losing the packets from the `GET`'s router to the holder for 0.15 s. 8 `GET`s of 8 had an old epoch in each of three runs, and none of 8 with the fix.
