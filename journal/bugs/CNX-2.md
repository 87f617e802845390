# CNX-2. Each E2B tag ran the start command again

## How it showed

A model that tested the clients found it. A start command added a row to a file, and three tags of one build had one, two and three rows.

## Cause

A tag was a new template over the files of the last one, and so it booted.

## Fix

A tag gets a checkpoint that shares its source's files and memory, and nothing boots. It is a checkpoint of its own, since a pin is named by one, and each tag can be deleted alone.

## Test

    go test ./test/templates -run 'TestE2BsSDKBuildsTemplates|TestATemplateIsCloned'

## Cost

The call that makes a template has one more field, `as_is`. A tag stays on its source's sandbox build.
