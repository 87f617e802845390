# TEN-26. A build's defaults ignored its tenant's limits

## How it showed

A model that tested the tenants found it. A tenant whose limit on disk was under 16 GiB could upload nothing, and one with other low limits got 403 at its first `RUN`.

## Cause

The builder asked for fixed sizes, and for `*`.

## Fix

It reads the tenant's limits, and takes the lower of each and its default. Steps reach what the tenant may, in place of `*`.

## Test

    go test ./test/templates -run TestATenantWithLowLimits

## Cost

One more call for a tenant's build or upload.

## Review

A model that tested this fix found RWL-4. An E2B build from an image still asked for the sizes of `base`, and for `*`, so such a tenant could upload its files but not build. Those defaults are now lowered too.

    go test ./test/templates -run TestATenantWithLowLimitsBuildsFromAnImage
