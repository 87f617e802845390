# CNX-1. An E2B build that failed had replaced the template

## How it showed

A model that tested the clients found it. A build with two tags failed at the second, and the first already gave the new files.

## Cause

Each tag was published by a call of its own.

## Fix

One call now stores a checkpoint for each tag, and one transaction gives all of them their names. `assignTags` does the same.

## Test

    go test ./test/templates -run 'TestE2BsSDKBuildsTemplates|TestATemplateIsCloned'

## Cost

The call that makes a template has one more field, `also`.
