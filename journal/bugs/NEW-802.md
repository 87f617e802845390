# NEW-802. `torpor cluster init` founded a second cluster while the first one's servers announced their data

## How it showed

A node used to refuse that. Its test was replaced by one whose join file names every server, and so was easier. With the old test's servers, the command founded a second cluster.
It takes a cluster from before join files, an emptied registry, a new join file that names only new servers, and old servers that have kept no list.

## Cause

The command hears the servers of every list. An announcement of data only gave it a listed server's address.

## Fix

It refuses while a server has announced data, and neither the registry nor the join file has that name. It goes by names, so that a first `torpor up` that is tried again on other ports goes on.
It does not wait for announcements, as a node did. The id in a join file is the guard that needs no luck.

## Test

    go test ./cmd/torpor -run TestNoClusterIsFoundedWhileAnythingTellsOfTheFirst

## Cost

Two reads of the registry at a founding.
