# PUB-15. `ENTRYPOINT [""]` failed the build at its end

A model that tested the builds found it.

## How it showed

The build ended with `"": command not found`.

## Cause

The empty word was joined to `CMD`.

## Fix

One function joins the two, for Dockerfiles and images, and takes that for no entry point.

## Test

    go test ./internal/builder/dockerfile -run TestAnEntryPointOfOneEmptyWordIsNone

## Cost

None.
