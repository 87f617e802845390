# NEW-577. `torpor store check` failed on a sound store if a server was added or retired meanwhile

## How it showed

A tester met it once, as a retirement ended. A reviewer repeated it with real processes, and saw it at enrolments too. The check said that
"the list of store servers may be out of date", or that the data key had no good copy. Nothing was missing.

## Cause

A listing fails if the list of servers has changed since it began, and so does a call to a server that has just been removed. Nodes try again, but the check did not.

## Fix

A check that fails while the list changes begins again, up to seven times. If the list has stayed the same, a failure stands.

## Test

    go test ./cmd/torpor -run TestACheckPassesThoughTheListOfServersChanges

`test/scripts/testdata/deployed_check_retire.py` plays it with real processes. It failed before the fix, and passes with it.

## Cost

Such a check takes longer, since it reads everything again.

## Review

A second helper read the fix, and the script passed with real processes. A check of a store that really lacked packs still failed.
Each try is a whole check, so a repeat cannot hide a loss.
