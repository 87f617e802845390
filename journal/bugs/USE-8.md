# USE-8. `WORKDIR /`, `ENV USER` and `ENV HOME=/root` did not hold for commands

## How it showed

A model that tested the clients found it. A build's steps saw them, and `actor exec` did not.

## Cause

The guest agent could not tell `/` and `/root` from the defaults that the sandbox gives it, and it always set `USER` and `LOGNAME`.

## Fix

A template that states either value says so to its agent, in the variable `TORPOR_STATED`. The template's `USER` and `LOGNAME` hold for its own user.
An E2B build takes an image's `/` for no folder, since the SDK's relative paths would otherwise lead to a folder that its user cannot write.

## Test

    go test ./test/templates -run TestCommandsGetAFolderAndVariables

## Cost

In a new template of an image whose working folder is `/`, commands begin there, as they do in Docker.

## Review

A model that tested this fix found RWL-1. An E2B build adds the account `user`, which now got its base's `HOME=/root` and `USER=root`, and could not write in `~`.
A base template's `/` likewise became the folder of the SDK's relative paths. Such a build now passes none of those on, but for a `/` that an earlier E2B build set.

    go test ./internal/builder/e2bplan -run TestASandboxsUserKeepsItsHome
