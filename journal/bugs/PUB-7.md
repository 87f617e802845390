# PUB-7. An E2B template lost the start command of the one that it began with

A model that tested the builds found it.

## How it showed

A server answered in sandboxes of the first template, and not in those of one built with `fromTemplate`.

## Cause

The plan had a command only if the request did.

## Fix

It keeps the parent's, whose file is among its own. The guest agent runs it as that file's owner, who is the user that it was set for.
The parent's `setEnvs` still do not reach the new steps: a template does not store them, since they may be secrets and its variables can be listed. docs/e2b.md says so.

## Test

    go test ./test/templates -run TestATemplateKeepsTheStartCommand

## Cost

Such a build waits for the ready command.

## Review

A model that tested the fix found RVB-1. At first, a build that changed the user gave that user the start command too.
So after `setUser('root')` the parent's server ran as root, in root's home. A build that used to pass failed with `serve.sh: No such file or directory`. E2B keeps the parent's user and folder.
The test had demanded the new user. It now demands the first one, with its home and folder, and failed until the mend.

One difference is left. If the parent's user named a group and the build changes the user, the command also gets the first user's other groups.
