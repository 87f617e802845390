# CNX-10. A run that stopped at a misused magic had no error

## How it showed

A model that tested the clients found it. With `%%time` on its second line, the rest of the code never ran, and `error` was empty.

## Cause

IPython only prints a `UsageError`.

## Fix

The kernel reports it as it does any other error. A sandbox keeps the interpreter of the template that it was made from.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

It relies on a private name of IPython's.
