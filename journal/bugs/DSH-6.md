# DSH-6. The rewind of a sleeper adds a wake that did not happen (open)

## How it showed

A model that tested the dashboard found it. The page said "Woke on node-2", though no guest had run. It saw the same after a reboot, which the test leaves out.

## Cause

A rewind activates the actor, and `timeline.Activated` counts a wake for each activation.

## Fix

None yet.

## Test

    KNOWN_BUGS=fail make test TESTS='-run TestTheRewindOfASleeperAddsNoWake ./test/knownissues'
