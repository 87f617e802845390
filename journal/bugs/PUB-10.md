# PUB-10. `COPY` onto a symlink replaced the link

A model that tested the builds found it.

## How it showed

The file that the link led to kept its old text. A link that led nowhere failed a `COPY` of a folder, and a `WORKDIR`.

## Cause

Nothing followed a link in the last part of a destination.

## Fix

A destination, and each folder that is made, is first followed to where it leads.

## Test

    go test ./test/templates -run 'TestACopyEndsAsItDoesInDocker|TestFoldersAreMadeWhereASymlinkLeads'

## Cost

None.
