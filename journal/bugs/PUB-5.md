# PUB-5. `ARG` was ignored after an `ENV` of its name

A model that tested the builds found it.

## How it showed

The image had `RELEASE=1`. After `ARG RELEASE`, with `--build-arg RELEASE=2`, steps saw 1.

## Cause

`ENV` always won, as a sentence of Docker's reference has it. BuildKit lets the later win.

## Fix

A stage has one list of the variables that its steps see, to which both add in their order.

## Test

    go test ./internal/builder/dockerfile -run TestTheLaterOfTwoNamesakesWins

## Cost

None.
