# PUB-13. Under `USER NAME:GROUP`, an actor's commands got the user's other groups too

A model that tested the builds found it.

## How it showed

A step had the group `app`, and an actor's command also had `shadow`.

## Cause

The template kept only `UID:GID`, which does not say whether the group was named.

## Fix

The guest agent is then given `UID:GID:only`, by a build and by `template create --image --agent`. Only the build has a test.

## Test

    go test ./test/templates -run TestAUserThatNamesAGroupGetsNoOthers

## Cost

A template from before keeps the other groups until it is built again.
