# CHC-4. A test of the catalog failed if its first half took 10 s

## How it showed

A model that tested the operator's tools saw `TestALateSegmentStaysOutOfTheEraOfTheClustersCopy` fail in four batches, at a load of about 200. It said that the registry had been put back.

## Cause

The fault of the test. Two of its writers made no call while the cluster's copy was started. After such a silence a writer checks the store again, and this one then rightly gave its registry up, before the step that the test is about.

## Fix

Those writers now keep calling their registry, as a node does for its lease. The steps and the assertions are unchanged.

## Test

    go test ./internal/daemon/catalog -run TestALateSegmentStaysOutOfTheEraOfTheClustersCopy

With a sleep of 12 s in its middle, it failed twice of twice before, and now passes. It still fails if the writer does not look for the tenure.

## Cost

None to the product.
