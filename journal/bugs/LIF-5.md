# LIF-5. An image's user lost its other groups

## How it showed

Without the guest agent, the command got "Permission denied" for a file of a group that listed its user.

## Cause

The spec had only `UID:GID`, and the sentry took no more.

## Fix

The import collects the groups if `USER` names none. The spec keeps them, and patch 0169 gives them to the first process.

## Test

`go test ./test/lifecycle -run TestAnImagesUserKeepsItsOtherGroups`

## Cost

A spec has the new field `groups`, and the sandbox has a new build.

## Review

A second engineer read the change for an empty `USER`, a numeric one, one that names a group, and groups with no members, and found no hole. The reproduction lost only its mark, and passes.
