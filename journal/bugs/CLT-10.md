# CLT-10. Behind nginx with its defaults, commands with input or much output hung

## How it showed

A model that tested the clients found it.

## Cause

nginx holds back the last bytes of an open answer, and a client waits for those before it goes on.

## Fix

A router sends `X-Accel-Buffering: no` with a guest's answer that has no length, with E2B's streams and with logs. So old guest agents are served too.

## Test

    make test TESTS='-run TestAnswersOfNoKnownLength ./test/clients'

## Cost

One header.
