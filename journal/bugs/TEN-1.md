# TEN-1. One call of 595 bytes ran a node out of memory

A model that tested the tenants found it.

## How it showed

A build for E2B's SDK set `A=$A$A` 40 times. The node died, and another tenant's actor lost its unsaved work.

## Cause

The builder was written for the command line, and then ran in the node on a tenant's input, outside every budget. Here it expanded variables with no bound. TEN-2, TEN-3 and TEN-5 have the same root.

## Fix

A node checks a build itself, so each input of that check has a bound: 1,000 steps, 1,000 variables, 1 MiB of expanded values, and 4,096 bytes for the working folder.
A tenant may have 100 builds on a node, since each that waits holds its steps.

The build then runs in a process of its own, `internal/builder/confine`, with limits on memory, processor time, time and the size of a file. It is killed when its token ends.
A tenant's process asks the node for each connection to a registry, so the rules for egress stay in one place.

The limits are rlimits. A cgroup was rejected on paper: the process starts no others, and a cgroup must be cleared away after a crash.
A tenant's four temporary files are bounded, but no room is set aside for them.

## Test

    go test ./internal/builder/e2bplan ./internal/builder/confine
    go test ./test/templates -run TestABuildThatRunsOutOfMemoryEndsAlone

## Cost

Each build starts a process, which was not timed. A build beyond a bound gets 400. A layer that needs over 512 MiB to decompress can be built from only with the command line.
