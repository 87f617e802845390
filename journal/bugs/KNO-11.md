# KNO-11. The dashboard's test failed by chance

## How it showed

`TestDashboard/SigningIn` waited four minutes in `make test`, and logged `net::ERR_NETWORK_CHANGED`.

## Cause

Chromium gives up its requests, even those to loopback, when an address of its machine changes. Other packages start clusters with `--netns` meanwhile.
An earlier change loaded the page again after that error, but only at its first load.

## Fix

The package's tests run in a network namespace of their own (`localcluster.Isolate`), and the second load is gone.

The same function mends another fault. A client that outlived the bridge of a `--netns` cluster sent its requests, with their token, to the machine's default route.
Every test that starts such a cluster, `torpor verify`, `torpor bench storm --store-rate` and the checks in `journal/verify` now run in a namespace with no route out.

## Test

The first test runs the dashboard's test while addresses come and go around it.

    go test ./test/scripts -run TestTheDashboardsTestBearsChangesOfTheMachinesAddresses
    go test ./internal/admin/localcluster -run TestAnIsolatedProcessHasNoRouteOut

## Cost

A cluster that `torpor verify` has started can no longer be reached from the machine's own namespace. Use `nsenter --net --target PID` to look at one.

## Review

A second engineer read the change. The dashboard's test is stricter than it was, since it no longer loads a page again, and it has lost no assertion.
It no longer logs why a request failed. The tests of `./test` and `./test/faults` that the review ran passed in the new namespace.
