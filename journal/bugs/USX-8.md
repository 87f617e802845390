# USX-8. A closed terminal left its shell and its command running

## How it showed

A model that tested a new user's work found it.

## Cause

The terminal's read failed before its SIGHUP was passed on, and the program gave up at that error.

## Fix

When its own input or output fails, the program sends the command SIGHUP first.

## Test

    make test TESTS='-run TestExecHangsUp ./test/clients'

## Cost

None.
