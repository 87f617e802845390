# PUB-4. A build's secret stayed in the template if the step renamed a folder above it

A model that tested the builds found it.

## How it showed

After `RUN --mount=type=secret,target=/stage/.netrc mv /stage /app`, every actor had the secret in `/app/.netrc`.

## Cause

A mount is a rename. Its undoing went by the path, and took a file that was not there for deleted. Bind and cache mounts had the same flaw.

## Fix

The step holds the mount's folder open, and takes the mount out of it wherever that has gone. What the mount covered goes back into the same folder.
It also holds the mount open. If that then still has a name elsewhere, the command has moved the mount itself, and the step fails, as it would with a real mount.
A copy or a hard link that the command makes is its own file, and stays.

## Test

    go test ./test/templates -run TestNoRenameTakesAMountIntoTheTemplate

## Cost

The guest agent has changed, so each build starts from its image once more. A template that has a secret already keeps it until it is built again.
