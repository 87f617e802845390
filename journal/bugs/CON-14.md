# CON-14. `nohup ssh` was ended when its terminal closed

## How it showed

A model that tested the clients found it. ssh exited with 255, and its command was killed.

## Cause

`ssh-proxy` caught SIGHUP even if it had been started with that ignored.

## Fix

It leaves the signal ignored. The end of its input still tells it that ssh has gone.

## Test

    go test ./test/agent -run TestSSHUnderNohupOutlastsItsTerminal

## Cost

None.
