# CNX-5. A run lost its error and its output to half of a surrogate pair

## How it showed

A model that tested the clients found it. Code printed a title whose emoji had been cut in two, and raised an error with it. The run had no error and no output.

## Cause

Jupyter could not encode those messages in UTF-8, and dropped them.

## Fix

Such a message is sent with JSON's escapes. A sandbox keeps the interpreter of the template that it was made from.

## Test

    go test ./test/e2b/packages -run Packages/interpreter

## Cost

None.
