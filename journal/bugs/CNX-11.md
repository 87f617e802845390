# CNX-11. The removal of a name that is not UTF-8 succeeded, and removed nothing

## How it showed

A model that tested the clients found it. `files.list` gave a Latin-1 name with U+FFFD in it. `files.remove` of that path succeeded, and the file stayed.

## Cause

JSON cannot hold the name, and the removal of a missing path is no error.

## Fix

The removal of a missing path that has U+FFFD is refused, with the advice to use a command. The protocol still cannot name such a file. An actor keeps its old guest agent.

## Test

    go test ./test/agent -run TestARemovalOfAGarbledNameDoesNotSucceed

## Cost

A second removal of a name that really has U+FFFD is refused too.
