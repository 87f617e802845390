# KB-9. `torpor ready` passed a store server whose machine was put back with its RAM

## How it showed

[NEW-360](NEW-360.md) left it. A model that worked on the store showed it with a server that came back on an old disk with the same certificate. The record still said that its start had been made up for. No virtual machine was tried.

## Cause

Only a new start made the nodes doubt a server's disk.

## Fix

Within one start, a volume's counts of vacuums and of puts since the last vacuum only go forward. Each node remembers each server's last status, from repair's surveys and from `/v1/members`.
If a count has fallen, it takes that start off the record (`repair/setback.go`). The server is then `filling`, as after a restart.
It first asks for the status again, so that an answer which was overtaken raises no alarm.

A node knows only what it has seen. So the puts since its last survey, which is 5 s ago in a small cluster, can be undone with no sign. Repair replaces those at its next review.

## Test

    go test ./internal/storage/store/repair -run TestAStartComesOffTheRecord

## Cost

A node keeps one status for each server.

## Review

A model ran `ready` 226 times on five nodes under `--hurry`, while actors were saved and deleted. The nodes counted 713 vacuums. It never failed, and no node doubted a server, even after a retirement.
A full disk was not tried. By reading, a false alarm lasts only until repair's next census.
`recordedStarts` gained a mutex and returns a copy, as the registry does. Its tests are as strict. The new test passed 32 times of 32 on a busy machine.

## The rest

With no survey between the put and the setback, the server gives just the status that the node last saw, so no comparison of statuses can tell. To share a count of each node's puts was weighed.
Instead `torpor ready` now asks for a census that begins with its call (`repair/whole.go`). The other servers have the pack, so it shows as short, and a few such packs are repaired at once.

A pack must be short in four answers in a row, since a busy store always has a put that is half done. Plain `GET /v1/members` takes no census, because `torpor status` and scripts poll it. Its time at full size was not measured.

    go test ./internal/storage/store/repair -run TestACensus
