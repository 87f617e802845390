# USE-6. In an E2B build, a relative working folder moved with each step's user

## How it showed

A model that tested the clients found it. After `setWorkdir('proj')`, a step that ran as root worked in a new `/root/proj`. A key that it was to delete stayed in the template.

## Cause

The folder was kept as `~/proj`, and each step expanded that for its own user.

## Fix

It is kept as `~USER/proj`, with the user of that moment. A relative destination of a copy is too.

## Test

    go test ./test/templates -run TestARelativeFolderStays

## Cost

Cached steps with such a folder run once more.
