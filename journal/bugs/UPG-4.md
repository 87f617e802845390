# UPG-4. The backup of a drill whose secret was changed locked the original out

## How it showed

A model that tested upgrades restored a drill, changed its secret, and backed it up to the original's destination. The original's secret then opened nothing there.

## Cause

Each backup deleted every wrapping of the data key but its own. It took any cluster with that data key for the one that had changed its secret.

## Fix

A restored cluster that is not released neither adds nor deletes a wrapping, unless all the backups there are its own. Its secret's file opens the destination through the earlier secrets that it carries.
If it does not, the backup is refused. So an old drill cannot put a leaked secret's wrapping back either.

To go by the lines alone was weighed. But a recovered cluster must be able to lock a leaked secret out, though the original's backups are still there.
So of two released clusters that share a destination, the last to be backed up still decides.

## Test

    make test TESTS='-run TestADrillsBackupCannotChangeWhichSecretOpensTheOriginals ./test/backup'

## Cost

A recovered cluster locks its old secret out only with its first backup after the release.
