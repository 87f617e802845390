# CHC-4. A test of the catalog failed if its first half took 10 s

## How it showed

A model that tested the operator's tools saw `TestALateSegmentStaysOutOfTheEraOfTheClustersCopy` fail in four batches, at a load of about 200. It said that the registry had been put back.

## Cause

The fault of the test. Two of its writers made no call while the cluster's copy was started. After such a silence a writer checks the store again, and this one then rightly gave its registry up, before the step that the test is about.

## Fix

Those writers now keep calling their registry, as a node does for its lease. The steps and the assertions are unchanged.

## Test

    go test ./internal/catalog -run TestALateSegmentStaysOutOfTheEraOfTheClustersCopy

With a sleep of 12 s in its middle, it failed twice of twice before, and now passes. It still fails if the writer does not look for the tenure.

## Cost

None to the product.

## Review

A model that did not write the change found it as strict: the added calls only read, and no step or assertion differs. The test passed 20 times under the race detector.
With 11 s added before each writer's start, it passed, and so did the seven other tests of its file. The reviewer did not try it against a writer that skips the tenure.
