# KD-33. A rebuild refused at once if the catalog had moved to servers that its list lacked

## How it showed

It is also KB-59, KE-17 and KE-60. `TestARebuildHearsServersThatNoListHas` failed once on a swamped machine, where its writer may have had the time to move the catalog. A test that makes that move fails every time.

## Cause

A listing that lacks three of the catalog's servers fails with another error than one that lacks fewer, and a rebuild waited only for the second. It also loaded the data key before any wait.

## Fix

The rebuild waits for both, and looks for more servers meanwhile. So does the loading of the key. The tests' helper now lets the servers speak up before the key is loaded, since it used to hold them back until a step that needs them.

## Test

    go test ./cmd/torpor -run TestARebuildWaitsForTheServersThatTheCatalogHasMovedTo

## Cost

A rebuild with three of the catalog's servers down takes 15 s to refuse.
