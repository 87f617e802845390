# LEA-4. A restore whose secret came through a pipe left an empty secret

## How it showed

A model that followed the testers' leads showed it. With `--secret-file <(...)` the restore succeeded, and its folder did not start.

## Cause

The command read the file a second time.

## Fix

It writes the secret that it has already read.

## Test

    go test ./test/backup -run TestARestoreTakesItsSecretFromAPipe

## Cost

None.
