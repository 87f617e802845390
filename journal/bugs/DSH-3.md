# DSH-3. A rebase is told as a plain reboot (open)

## How it showed

A model that tested the dashboard found it. The page named neither the old template nor the snapshot that leads back. A rebase that is refused for a mistyped path also blames a sound node, which the test leaves out.

## Cause

It is that of [DSH-1](DSH-1.md).

## Fix

None yet.

## Test

    KNOWN_BUGS=fail make test TESTS='-run TestTheTimelineOfARebaseNamesTheOldTemplate ./test/knownissues'
