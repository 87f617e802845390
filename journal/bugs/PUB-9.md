# PUB-9. `COPY` of a folder gave a new destination that folder's mode and owner

A model that tested the builds found it.

## How it showed

With a context of the mode 700, `COPY . /app` made a folder that the template's user could not read.

## Cause

The source's own entry was applied to the destination, if the copy had made that.

## Fix

A new destination gets 755 and root, or what `--chmod` and `--chown` say. A mount still keeps its source's, since a cache must keep its owner.
The report's second part is not mended: a folder that `.dockerignore` or `--parents` only passes through still gets 755 and root, where Docker gives it the source's.

## Test

    go test ./test/templates -run TestACopyEndsAsItDoesInDocker

## Cost

None.
