# PUB-11. Of two stages with one name, the first was used

A model that tested the builds found it.

## How it showed

After `FROM app AS app`, a later `FROM app` skipped that stage's steps.

## Cause

The parser's helper returns the first match.

## Fix

Stages are searched from the end.

## Test

    go test ./internal/builder/dockerfile -run TestTheLaterOfTwoNamesakesWins

## Cost

None.
