# PUB-7. An E2B template lost the start command of the one that it began with

A model that tested the builds found it.

## How it showed

A server answered in sandboxes of the first template, and not in those of one built with `fromTemplate`.

## Cause

The plan had a command only if the request did.

## Fix

It keeps the parent's, whose file is among its own. If the build changes the user, a last step gives that user the file.
The parent's `setEnvs` still do not reach the new steps: a template does not store them, since they may be secrets and its variables can be listed. docs/e2b.md says so.

## Test

    go test ./test/templates -run TestATemplateKeepsTheStartCommand

## Cost

Such a build waits for the ready command, and needs `chown` in the image if it changes the user.
