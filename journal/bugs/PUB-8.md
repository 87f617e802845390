# PUB-8. An E2B build copied to a folder that was called `$APP`

A model that tested the builds found it.

## How it showed

After `ENV APP=/srv/app`, `COPY main.py $APP/` made `/$APP/main.py`.

## Cause

The SDK sends such words as they are, and the plan expanded only the values of `ENV`.

## Fix

It also expands a copy's destination and owner, `WORKDIR` and `USER`. A name that is not set stays as it is.

## Test

    go test ./internal/builder/e2bplan -run TestPathsAndUsersMayHaveVariables

## Cost

None.
