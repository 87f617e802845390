# NEW-360. `torpor ready` passed while a store server on an old disk still lacked its newer packs

## How it showed

The author of [NEW-315](NEW-315.md)'s fix suspected it, and its reviewer showed it. Three of four store servers were put back in turn on older copies of their disks, each after `torpor ready` had passed.
An actor that had been saved since the copies were taken was then gone for good. With a wait for `torpor store check` too, nothing was lost.
It broke what deploy.md says of sparing one process of each kind.

## Cause

An old disk has its note of enrolment and its volumes, so the server takes its start for a restart, and gets no mark of filling. Repair needs up to 10 s to notice.

## Fix

A server cannot tell that its disk is old, and a restart must not need the registry. So the server does nothing, and the nodes tell its starts apart.
Each process has a TLS certificate of its own, and a hash of that is `Status.Start`. The registry has one key with the starts that have been made up for.
`/v1/members` lists a server as `filling` while it answers with any other start. So there is no moment between a start and its mark.

The node that watches the marks of [NEW-315](NEW-315.md) also compares the starts every 5 s. It lists the store, waits until the packs that are short of copies have been repaired,
and then records the starts that it saw before the listing (`repair/filling.go`). The record counts for nothing once one of its servers has been retired,
since that one may have come back on an old disk first. It is not in the catalog, so a rebuild forgets it.

Two things keep `torpor ready` prompt. A node that would answer `filling` first looks by itself, for up to 2 s.
And a look repairs a volume's packs at once if at most 16 are short, as after a restart under load.

The marks of NEW-315 stay, because a retirement reads them.

## Test

    go test ./test/scripts -run TestReadyWaitsUntilAnOldDiskIsFilled
    go test ./internal/storage/store/repair -run TestAStartIsRecordedOnceTheCopiesThatItLackedAreBack
    go test ./internal/registry -run TestNoStartCountsAsFilledAfterARetirement

The first used to show the bug only if three restarts outran repair. It keeps that assertion. The first two times that `torpor ready` has passed,
it now also freezes the only node, and requires `torpor store check` to pass.

## Cost

Each start or retirement of a store server costs one listing of the whole store, and one more for each other node that is asked meanwhile. `torpor ready` waits for that.
In the test above, on a busy machine, it passed about 11 s after each start on an old disk.
`/v1/members` takes up to 2 s longer in that time, and always reads the registry once more. One node asks every server for its status once more in each 5 s.

A server whose disk is changed under its running process, as by a snapshot of a machine with its RAM, has no new start. `torpor ready` cannot see that.

## Review

The reviewer tried to make `torpor ready` wait for ever, with real processes. Under saves and deletions, it passed within 3.4 s of each restart of a killed server, and of two at once.
With four full disks and a restart, it named the full store, and passed 0.4 s after there was room. It passed 0.3 s after a dead server's retirement, and 3.4 s after a restart of all servers
with every copy of some packs damaged. `torpor store check` passed after each step but that last one. A large store was not tried. By reading, `torpor up` does not wait for the new record.

The changed script is stricter: it keeps its steps and its last assertion, and adds one. It passed, in 212 s of the 300 s that it is allowed, while the load rose to 400.
