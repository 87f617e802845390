# USX-11. After a timeout, `exec --json` gave no output, and `attach` denied the timeout

## How it showed

A model that tested a new user's work found it.

## Cause

The output was printed only if there was no error, and only the first stream was told of the timeout.

## Fix

`exec --json` prints the pid and the output so far beside its error. The guest agent puts `timedOut` in a process's end, which the clients, MCP and `actor output` pass on.

## Test

    make test TESTS='-run TestExecTellsHowItsCommand ./test/clients'
    make test TESTS='-run TestEveryClientKeepsThePromises//a_later_reader ./test/clients'

## Cost

None.
