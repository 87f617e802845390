# EAS-1. A full node shuts wakes out (open)

## How it showed

A model that read the changes to the tests found it. When the cap on admission came, three tests' actors were given open calls, which the cap does not count.
With their old workloads, two keep a wake out for over 45 s, and a storm gets none of its sixteen wakes in an hour.

## Cause

The cap lets no wake in until work in progress ends, and long builds do not.

## Fix

None yet. Wakes need turns. The old workloads are back beside the present ones.

## Test

    KNOWN_BUGS=fail make test TESTS='-run TestLongBuildsShutNoWakeOut ./internal/policy/schedule'
