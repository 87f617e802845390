# DR-16. A retired build was deleted under an import

## How it showed

A model that reviewed the design foresaw it, and one that followed its leads showed it. An operator retired a build during a slow import, and deleted its folder. The import got 201, and nothing could restore that memory.

## Cause

The build was checked only before the upload, and the collector sees no import under way.

## Fix

The step that makes the actor is conditional on the build not being retired. The build is also checked and mended again after the upload, in case it was retired and unretired meanwhile.

## Test

    go test ./internal/registry -run TestAnImportDoesNotOutliveItsBuild

## Cost

An import checks its build twice.
