# USX-6. With no `--`, `exec` took its command's flags for its own

## How it showed

A model that tested a new user's work found it. `exec work git branch -d old` ran `git branch old`, detached.

## Cause

Flags were parsed to the end of the line.

## Fix

The flags of `exec` and `ssh` end at the first word after the actor's id that is no flag.

## Test

    make test TESTS='-run TestExecLeavesItsCommands ./test/clients'

## Cost

A flag of Torpor's after the command is now the command's.
