# CLT-8. A command that was cancelled before its first answer ran on

## How it showed

A model that tested the clients found it in TypeScript and MCP. [PBR-5](PBR-5.md) is the same in Python, and the Go client had it too.

## Cause

A kill needed the pid, which comes in the first answer.

## Fix

A client that is cancelled at the start releases its stream with `kill`. The guest agent kills that stream's process, and remembers the name, since the start may come later. A tag would not do: it is the user's, and a kill by it can lose the race with the start. An actor with an older guest agent keeps the bug.

## Test

    make test TESTS='-run TestEveryClientKeepsThePromises//a_cancelled_start ./test/clients'
    make test TESTS='-run TestMCPKillsACommandThatIs ./test/clients'
    go test ./internal/agent -run TestAStartThatComesAfter

## Cost

Such a cancellation waits up to 5 s for its kill. The kill then goes on in the background.
