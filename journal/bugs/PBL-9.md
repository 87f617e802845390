# PBL-9. `COPY --chown=1200` gave the group of that account, and not 1200

## How it showed

A review of the last fixes found it. It showed only if an account had that number, and another group.

## Cause

A number was looked up for its files as it is for its commands.

## Fix

As in Docker, the files of a number with no group get the group of the same number. That holds for `ADD` and for the folders that `WORKDIR` makes too. Its commands keep their account's group.

## Test

    go test ./test/templates -run Dockerfile

## Cost

None.
