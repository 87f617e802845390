# XRB-2. The repeat of a rescue gets key_reused, if the upgrade was finished in between

It is open.

## How it showed

A model that tested the fixes of rebases found it, in 2 of 2 runs. The fix of [DSG-10](DSG-10.md) brought it.

## Cause

A rescue's key changes at format 11. Its earlier key is that of a plain reboot, so it is taken for another request.

## Why it is not fixed

It has had no attempt. While the rescue is the last reboot, the record's command could tell the two apart. DSG-10 was worse, so its fix stays.

## Test

    sudo make test-known-bugs

`TestARescueIsRepeatedAcrossAnUpgradeFromAnOldBuild` is expected to fail.
