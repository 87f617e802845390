# KD-22. A build's step could write into a read-only mount, and what it wrote was dropped

## How it showed

A model that read the journal listed it, and another showed it. `RUN --mount=type=bind,target=/src echo built > /src/output` succeeded.

## Cause

A guest cannot mount in its first user namespace, so a mount was only a rename.

## Fix

A helper makes real read-only mounts in a user namespace of its own, and the command takes the helper's root for its own. So it gets `EROFS`, and keeps all of its powers.

The report proposed to fail a step that had changed a mount. That would fail builds that work in Docker, where Python, for one, does without the `__pycache__` that it cannot write.
A secret is still a plain file, since nothing that a step writes there could be meant to last.

## Test

    go test ./test/templates -run TestAStepCannotWriteToAReadOnlyMount

Two cases of `TestNoRenameTakesAMountIntoTheTemplate` delete a bind mount's files, so their mounts now have `rw`.

## Cost

A Dockerfile that writes into such a mount now needs `rw`, as in Docker. A command with such a mount is in a `chroot`, so it cannot make a user namespace.
