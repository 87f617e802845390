# USR-2. A template or a snapshot with an underscore in its name got 400

## How it showed

A model that moved an app to Torpor as a new user would found it.

## Cause

E2B's names were used as Torpor's.

## Fix

Any name of E2B's maps to one of Torpor's. See [e2b-names](../e2b-names.md).

## Test

    go test ./test/front ./test/templates -run 'TestEachTenantHasItsOwnSnapshotOfAnyName|TestATenantBuildsWithE2BsSDK'

## Cost

One more read of the registry when a tenant makes a sandbox.
