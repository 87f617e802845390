# RWX-2. A step with a read-only mount cannot make a user namespace

## How it showed

A model that tested the fixes found it. `RUN --mount=target=/src unshare -Ur id` gets EPERM.

## Cause

Since [KD-22](KD-22.md), such a step runs in a changed root, where the kernel allows no new user namespace.

## Fix

It is open. KD-22's fix stays, since that bug dropped a step's writes with no sign, and this one fails aloud.

One attempt had the command join the helper's mount namespace with `setns`, in place of the changed root. Every such step then got EPERM: that call needs `CAP_SYS_ADMIN` in the caller's own user namespace too, as a mount does.
To run the command in the helper's user namespace was not tried. Its root would lose its powers over the first one's network, in every such step.

## Test

    go test ./test/templates -run TestAStepWithAReadOnlyMountCanMakeAUserNamespace

## Cost

None.
